# Bug 44: one liar keeps old shares alive (partly open)

**Found by** the reviews of the last release.

**How it shows.** A station that never confirms stops every erasure until somebody runs `retire`. After two swaps, the leavers' disks and 14 liars have 16 shares of one sharing.
Besides, a witness's status grew with each unerased sharing, until the commands could no longer read it.

**Fixed.** A status lists the oldest sharing and the newest 16, and `retire` looks at the newest four. `order swap`, by which real sites swap, refuses a second leaver with a share of one
unerased sharing unless it is given `--despite-old-shares`. So a stolen station can still be swapped at once.

**Open.** `basin swap DIR` gives the same reason as a warning, and goes ahead.
- It cannot erase: 16 confirmations beside 14 silent holders look the same as 14 false ones and two honest, and erasing then loses the key (bug 2).
- A leaver cannot erase its own share, for the same reason, and a dead one erases nothing.
  Beside 14 liars a sharing has just 16 honest holders, so an honest leaver's is one that the key cannot do without until a newer sharing is proven.
- Nor does it help if a leaver holds its share in memory alone. It must get it back after a restart, from the witnesses' parts, and so can whoever has its disk and the identity on it.
- So it could only refuse. But the contract says that `swap` returns 0 within 60 s among 14 liars, names those that have not confirmed, and leaves the rest to `retire`. It has no option for the operator's word.
  Once the contract allows it, the warning in `Office::sign` becomes the refusal that `order swap` has.

**Tried: a leaver that erases its own shares** once a quorum has confirmed a newer sharing, with the simulator taking its disk away at that point. It loses the key.
Of eight stations three lie. Two honest ones are swapped, and three stations do not confirm. These two runs show the same confirmations to the leavers, the witnesses and `swap`:

| The three that are silent | The new sharings have | If the second leaver keeps its share | If it erases it |
|---|---|---|---|
| are the liars | five honest holders | its disk completes the key for the liars | all is well |
| are honest, off, and have lost their disks | two honest holders | the reach signs when they are back | the key is lost |

No wait tells them apart, since liars can be silent for as long as a station can be off. So whatever erases loses the key in the second run, and whatever goes on without erasing gives it away in the first.
What is left is to refuse in both, and the contract forbids that in the first.

Two other ways were thought through, and not built.
- The leaver hands its old share to its successor. Then newcomers that lie get shares of a sharing from before their time, and liars of different weeks add up, with no disk stolen. A dead leaver hands nothing on.
- Dealings that anybody can check, to keys that outlast a disk. A result would then prove that all 30 can get their shares, and nobody's confirmation would be needed.
  That would close it for a leaver that is up. It takes verifiable encryption, which is a new primitive, and a contract in which erasure does not wait for all 30.

By reading, a record holds about 42 bytes for each unerased sharing, and would outgrow a message at some 6,000.

**Tests.** `k6_the_commands_work_however_many_sharings_have_piled_up` in `adversary/tests/attacks/erasure.rs`, with some 50 sharings, and `k6_an_order_for_a_second_leaver…` in `basin/tests/cli/authority.rs`.
The second run is `k6_a_leaver_keeps_its_old_share_though_a_quorum_has_confirmed_a_new_one`.
Expected to fail: `k6_no_run_of_swaps_gives_the_key_to_the_liars_and_the_leavers_disks`, in the first file.

**Cost.** Among liars that do not confirm, real sites must retire between swaps, or say that they accept the risk.

**A tester of the fixes got round the refusal** with a receipt that had a `missed` epoch and no record, so that no sharing was known. An old record could do the same.
Now `order swap` also refuses if a station has left since the receipt's record. The test is `k6_a_receipt_that_leaves_out_the_newest_record_hides_no_old_share`.
