# The waits that are left after a fault

These are arguments. No fix was built for any of them. Each has a test that is expected to fail.

**Restarted witnesses wait for 16 stations** before they enact a swap, or mark the epochs of their own outage (C5).
A witness that is put back from a copy sees what one does that was down since that copy was made. So only stations can say that nothing was signed or settled meanwhile.
[Bug 183](../bugs/agreement/bug-183-open-epoch-without-its-stations.md) tried to do without them once every witness has answered, and ten nodes then denied a reading.
A witness could also save that it lived through an epoch's round 0 and prevoted no level. That would be safe, but such an epoch is `missed` already: it helps neither an outage nor an epoch whose votes were lost.
The swap's wait costs no reading. A newcomer gets its share from 16 holders, and with 16 the wait is over.

**Witnesses that reboot while the stations are dark mark no epoch.** Their wall clocks are then all that tells the time, and one bad time server can set those a year ahead. To mark epochs by them would cost that year's readings for good.

**Clocks that are rightly set ahead** look just like that bad time server, and so wait for `confirm-clock`.

**A key that is stalled costs the first epochs.** The witnesses could wait until 16 stations hold the key before they date the first epoch. But the news of that date can be stalled in the same way. Stations that hear nothing for a period are out, and `missed` is the true outcome.

**A station that misses many sharings waits over a minute** ([bug 149](../bugs/keys/bug-149-honest-pleas.md)). A free plea for each member and roster would mend the test. It would also give 14 liars 14 sharings for each swap, none of which they need confirm, so unerased shares would pile up. That harms a reach within the bounds.

**Two witnesses without marks wait for `basin vouch`.** Of four, those two and a liar are a quorum that can have enacted a roster which the last has missed.
Of seven, the other five would include an honest one who knows any enacted roster. But a recovery's countersigners can be fewer, so that rule needs an argument of its own.

**A recovery needs every listed witness's countersignature,** since an honest refusal is what stops stale evidence from erasing the only shares. A liar's silence looks the same, so the operator signs again without it.
A witness that is emptied after it countersigns cannot tell whether it has voted since. To keep the countersignature beside the mark would mend that, and is a change of stored data.

**A node that parted over eight rosters before a recovery** needs the rosters from where it parted. Its position does not say where that is, so the fix takes a new message.

**A crowd behind a narrow link** is a matter of capacity: see [the floor](../speed/congestion.md#the-floor).

**A reading that every station and witness has lost** stays `unknown` there, since `missed` would be false, and pages wait for `basin recover`.
If a relay still has it, it proves itself, so a witness could fetch it from its `relays`. That is possible, and was not built.
