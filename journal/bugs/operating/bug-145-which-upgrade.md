# Bug 145: the documented upgrade from the release before stopped the reach

**Found by** a tester of the operator's tools. It is [69](bug-69-no-upgrade.md) again.

**How it showed.** The guide sent a basin whose disks were marked `format-4` to the rolling steps. No upgraded station became healthy, and an operator who went on
had every epoch missed until the third witness was upgraded. The new commands gave up with "0 witnesses answering". No key or history was lost.

**Cause.** The wire went from version 5 to 6 and the disk's mark stayed. The guide told the two kinds of upgrade apart by that mark, both builds called themselves `basin 0.1.0`, and no test started from that release.

**Fix** (`basin/src/versions.rs`). The operator asks the programs, so the answer is right whatever a later release changes.

- `basin status DIR --reach R` knocks at each witness, which every release answers with its versions. It lists them beside its own, and says if the upgrade must be all at once.
- A command that waits for witnesses, or gives up, names the versions if they differ. `basin --version` gives its own.
- The guide starts with that question.

**Tests.** `the_commands_name_both_versions_when_the_witnesses_are_of_another_release`. `interop/test_upgrade.py` now also starts from what the releases of wire 5 and 6 left.

**Cost.** This build speaks one version, so an upgrade from any earlier release is all at once, and loses the epochs between the stop and the start.
Speaking the older ones too would keep the rules whose faults the newer ones mend. `status --reach` takes 1.2 s longer if a witness does not answer over UDP.

**A tester of the fixes** found that the new commands did not give up on a reach of wire 6, whose reports over HTTP still verify. `swap` seated a station that nobody could hear, and two moves of witnesses stopped the reach.
`swap`, `move`, `set` and `retire` now first ask for the versions, and do nothing if more witnesses than may lie share none with the program. That takes 1.2 s if one does not answer, and tells nothing where UDP does not reach them.
Test: `no_order_is_signed_for_a_reach_of_another_release_and_one_witness_cannot_feign_that`.
