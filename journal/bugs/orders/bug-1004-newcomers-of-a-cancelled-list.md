# Bug 1004: the newcomers of a cancelled list never got shares

**Found by** an independent test of keys and membership.

**How it showed.** A rebuild or a growth was cancelled and ordered again. Its steps were enacted, but no sharing was planned until the newcomers restarted.

**Cause.** At the cancellation the witnesses dropped each newcomer's key, and the newcomer as a peer. The newcomer missed that record, and went on counting their earlier answers.

**Fix.** A station that is in no sharing yet offers its key again whenever it learns of another list.

**Tests.** `o5_the_newcomers_of_a_cancelled_list_get_shares_when_it_is_ordered_again`.

**Cost.** One offer to each witness for each list.
