# Bug 150: a witness's removal left too few parts of a share that was confirmed

**Found by** a reader of the rule on removals (R4).

**How it showed.** Between the two rosters of a witness's swap all stations confirmed a sharing, and the older one was erased. A station then lost its disk, the removal was signed, and the leaver was switched off.
Where an only witness was swapped, one part was left of the two that it took, and the share was gone. Of four witnesses, all four were needed, so one that lied or was dead kept the share away.
With 15 stations so placed, the key was lost.

**Cause.** It took a quorum of parts: two of two, or four of five. A removal does not wait for a station that has confirmed, and nothing signed can show that it has lost its disk since.

**Fix** (K5, `WitnessQuorum::parts`). It never takes more parts than stay honest after a removal. That is one less than a quorum among 2, 5, 8, 11 or 14 witnesses, and a quorum otherwise.
A second removal counts the parts, as before. It still counts on a whole quorum, since it cannot tell which format they are of.

**Not taken.** Counting for confirmed stations too would refuse every swap of an only witness, and mend nothing among five.

**Cost.** Among five witnesses a thief needs three parts and the station's identity, as among four, where it needed four parts. Among two it needs one, as with one witness.
Parts of format 4 still take a quorum, alone or mixed with new ones, until their station has run on this release. This is a part of format 5.

**Tests.** `k5_a_confirmed_share_outlives_the_removal_of_one_of_two_witnesses` and `…_of_five_witnesses_beside_a_dead_one`, in `adversary/tests/attacks/parts.rs`, fail without the fix.
`old_parts_still_give_a_share_back_where_fewer_are_now_needed` tries every mix of the formats.
`k5_a_share_with_only_old_parts_outlives_that_removal_beside_a_dead_witness` is expected to fail: that is a part of [known issue 116](bug-116-parts-left-behind.md).
