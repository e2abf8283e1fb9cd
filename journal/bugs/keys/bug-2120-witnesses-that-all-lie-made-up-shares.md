# Bug 2120: witnesses that all lie could make up shares

**Found by** a reading of the code against the promises.

**How it showed.** In a unit test, every witness lied about a result and its excerpts. Two stations of five took shares of a sharing that can never sign.

**Cause.** A station checked its pieces against the dealers' signed commitments only if some witness had not called the result sound.

**Fix.** It always does. The witnesses' word, their check of each result for it, the second way of adding pieces up, and the check of a sharing's shape that this way needed are deleted.
The station asks first the witness that gave it the most pieces, so a dead witness costs no further wait. It used to ask one witness only, and now asks up to four in turn.

**Cost.** One message of under 9,300 bytes to each station in each sharing, and one round trip. `Excerpts` has lost a field.

**Tests.** `k5_witnesses_that_all_lie_cannot_make_up_a_share_for_anybody`. `b3_a_station_sends_its_dealing_once…` counts the messages.
