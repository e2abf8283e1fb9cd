# Bug 2781: exports cannot be joined across a reach's first datum

**Found by** an independent test of joined exports.

**How it shows.** One page is exported while the reach has no datum, and the next after its first calibration. Some order was enacted in the first page. Each export passes `audit` alone. Joined, they fail with `nothing in it proves the datum that it names from epoch N on: it was changed or cut short`, also with `--part`. Epoch N names no datum.
The manual says that adjoining exports may be joined. The program of b8391fd2 refuses the file too, and 0.3.0 passes it. Without the calibration, the joined file passes.

**Cause.** An export of a reach without a datum has no proof. `Proofs` ends an export only at a proof, so it judges both exports by the second's. That proof's rosters begin with the one in force at its own first reading, and `Proof::judge` gives `UnprovedDatum` for any earlier run.

**Fix.** None yet. To try: let readings that name no datum and precede the first roster of a proof pass as a file without a proof does. They are even proved if that roster's scale is 0. Or write a proof into every export.

**Test.** `test_known_issue_exports_are_joined_across_the_first_datum`, expected to fail.
