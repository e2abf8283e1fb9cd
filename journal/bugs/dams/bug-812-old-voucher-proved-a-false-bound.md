# Bug 812: an old voucher proved a false bound to a dam

**Found by** a review of the documented limits.

**How it showed.** A dam's only source showed it an old voucher, and reports signed with the stolen keys of 15 stations that had left. The dam gave a bound of 0 mm for any level.

**Cause.** The dam counted 14 liars among the voucher's stations, though the witnesses' answers named a much later roster.

**Fix.** Each roster replaces one station at most. So the dam counts one more liar for each roster by which two witnesses are ahead of the voucher, but for the first. Counting the first too would widen the bound at every swap, until the new voucher comes.

**Tests.** `fifteen_stolen_keys_prove_no_bound_once_two_witnesses_name_a_much_later_roster`.

**Cost.** A dam whose voucher is two or more rosters behind shows a wider bound, or none. Without a bound it takes no level until it has the new voucher.
