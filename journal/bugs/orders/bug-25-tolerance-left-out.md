# Bug 25: a charter without `tolerance_mm` had no bound on the error

**Found by** the reviews of the last release.

**How it showed.** By reading. The field was optional, and leaving it out turned the tolerance rule off without a word.

**Fix.** A charter must say `tolerance_mm = 500`, or `tolerance_mm = "off"`. Anything else is refused, with the file and the field.

**Test.** `a_charter_must_state_its_tolerance_or_that_it_has_none`, in `crates/node/src/config/charter.rs`. A test of the command line asserted that `--tolerance-mm off` left the field out, and asserts `"off"` now.

**Cost.** A charter file without the field must have `"off"` added. The roster's signed text said `tolerance_mm off` already, so its hash is the same.
