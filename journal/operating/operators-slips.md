# A new operator's slips

Following the runbooks with only the installed package showed slips that Basin took, or refused in misleading words. `crates/basin/tests/cli/slips.rs` repeats most of them. Nothing here was timed.

| Slip | Chosen | Not chosen, and why |
|---|---|---|
| Two witnesses at one address | Refused where a charter, an order or a recovery is signed, unless the roster has that pair already | A rule of every roster: stored rosters must still open |
| `keygen KEY >PUB` typed twice empties `PUB` | `keygen --show`, which the refusal names | Printing the old key by default: whoever replaces a stolen key would take it for a new one |
| A sensor's file that the unit cannot read | `check` and `join` know the directories that the units hide, and `join` tries each file as the unit's user | Copying the file: a logger may append to it. Reading mode bits: that misses access lists |
| Stages on the old scale published a false major flood after a calibration | Stages name their `datum`. A reading on another counts as silence, and the relay warns | Converting the stages: the tables are for each gauge, and stages are the authority's word. The cost is no alert until they are converted |
| A fingerprint with spaces was read as three sites | Groups are joined until there are 20 digits. Too few digits no longer suggest an impostor | |

`checker/tests/test_openapi.py` allows a 400 for a posted application that fits the schema, as for an order, since no schema can bound a body's bytes.
