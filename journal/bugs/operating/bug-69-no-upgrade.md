# Bug 69: there was no upgrade from the last release

**Found by** a tester of the operator's tools.

**How it showed.** No station or witness started on what 6cf2866 had written. The only advice was to empty `data/`. The two builds share no version of the messages, so no share came back, and
doing that at every node lost the key. The units' new users could not read the old files either, and no document said so.

**Cause.** Two saved things had changed. A page had gained its list of [undecided epochs](../agreement/bug-34-undecided-epochs.md). Pages are in the log's records, which the witnesses have signed, so those could not be
converted. And a decryption key was saved with [the slot in which it was drawn](../keys/bug-31-spent-keys.md).

**Fix.** Nothing is converted, since the old bytes are valid again.

- A page's undecided epochs follow its missed ones in the same list, after a divider. A page that has none is encoded as before, and so keeps its record's hash and signatures.
- A key that was saved without a slot counts as drawn in the kept sharing's, so it is replaced, and goes with the next erasure (K1).
  A first fix took slot 0. A tester of it showed that a station which had been away for a swap then erased its only key, and got no share (`k1_a_key_of_the_last_release_…`).
- A process renames `format-3` and its archive's `v1-` files, so that the old release refuses them. Each step is one rename, and the next start finishes what a crash has left.
- A relay copies its alerts to `pin_dir` by a rename too. The same tester had killed a plain copy half-way, which left a warning standing.
- The refusal of any other format says not to empty the directory. `docs/operating.md` says so too, and has the steps, with the `chown`.

**Tests.** `interop/test_upgrade.py` starts a basin that 6cf2866 wrote, and fails if a later change cannot read it. `the_format_is_frozen` has that release's bytes again.
`a_relay_that_dies_as_it_moves_its_alerts_…` (`crates/basin/tests/cli/lifecycle.rs`) kills the copy half-way.
Also `the_format_of_a_page_with_undecided_epochs_is_frozen` and `files_of_the_version_before_are_renamed_but_never_over_another`.

**Cost.** The messages did change, so this one upgrade stops a reach while its builds are mixed, and cannot be undone. A page with undecided epochs is 9 bytes longer.
