# Bug 70: `swap` seated a witness that never answered

**Found by** a tester of the operator's tools.

**How it showed.** `basin swap --out w1 --in w5` succeeded though w5 was another group's witness, and a second such swap stopped the reach. With one witness dead, a swap that was run again before its newcomer had been started stopped it too.

**Cause.** The wait for the newcomer ended after 12 s, answer or not. Any process of the given name was taken as the newcomer.

**Fix.** No roster adds a witness until that one has signed a report under the reach's charter, at its address. A name that is taken by a process which lacks one of the leaver's reaches is refused.

**Tests.** `r1_a_witness_of_other_reaches_is_not_swapped_in`, `r1_no_roster_seats_a_witness_that_has_not_answered_for_the_reach`.

**Cost.** The operator's machine must reach the newcomer's HTTP port, as it must every witness's.

**Left.** `order add-witness` signs offline and cannot ask, so `docs/keys.md` says to look first. `order send` does not hold such a roster back: it is signed, and no other can follow until it is delivered.

**A tester of the fixes** had `swap` seat a newcomer whose TCP port was open and whose UDP port was not. Beside one dead witness, that stopped the reach. Now the newcomer must also prove its key
in a handshake at its `peer` address. The test is `r1_no_roster_seats_a_witness_that_takes_no_call_over_udp`.

**Cost.** The operator's machine must reach that port too. That it can does not show that every station can.

**A tester of that fix** flooded the newcomer's UDP port from 40 addresses, and `swap` took up to 47 s, or gave up after 90. Its handshake is a stranger's, and pays at the gate that strangers can drain.
For a while the answer to a knock, which passes no gate, was taken in the handshake's place. The next tester then seated a newcomer on a path that carries only small packets, which stopped a reach beside one dead witness.
That is worse than a swap that must wait, so it was undone.

**The flood** is now met as it is for members. `swap` calls with the authority's key, and a witness gives that key's handshakes a budget that nobody else can spend. The whole handshake is still needed, so a path that carries only small packets seats nobody.
`r1_a_newcomer_answers_though_strangers_have_drained_its_gate` drains a real gate before each packet. It replaces a test in which only knocks got through, and that case must now be refused.

**Cost.** The newcomer learns the authority's key from the rosters beside its charter. If those are older than a change of that key, the call is a stranger's, as before.
