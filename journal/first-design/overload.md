# A machine that is short of processor time

**The problem.** 960 stations on a crowded machine often made no key, and did not recover. Four reaches under
`taskset` on one core are the same load as 960 stations on 8. In three runs of 40 to 100 s they made 0, 1 and 2 of
their 4 keys, and the core stayed full. Healthy epochs take a seventh of it.

**Wrong guesses.** Handshakes: there were few after the first seconds. Ceremonies: after 20 s, curve arithmetic
was a few percent of the profile. Counting each kind of message, and the time that it took, showed the cause.

**The cause.** A station that lacked an outcome asked all 33 peers seven times an epoch. One without a key greeted
them all three times an epoch, and one not yet welcomed every 2Δ. That made about 600 messages an epoch, and most of
the 32 ms that was a station's share of the core. A full scheduler gives a witness the same share, though it
serves every reach. So the witnesses fell behind, nothing was stamped or closed, and everybody went on asking.

**The choice.** The transport delivers what it is given, so a repeat helps only if the answer may have changed.

- Everybody is asked at most four times an epoch, and a peer that has yet to answer is not asked again in it.
- While fewer than two witnesses have answered, nobody is.
- Greetings back off to twice an epoch, and a founder asks for the key every fourth.

| Stations on a core | Afterwards |
|---|---|
| 120 (4 reaches on one) | all signing after 16 s and 21 s |
| The same, with 120 busy threads for the first 25 s | after 38 s and 70 s |
| The same, with 14 `mixed` liars in each reach instead | after 25 s |
| 120 (32 reaches on 8 cores, which others used too) | after 24 s and 63 s |
| 60, with 14 `bad-dealer` liars (32 on 16) | after 64 s |
| 120, with 14 `bad-dealer` liars | **no key after 109 s** on 8 cores; 1 of 4 after 125 s on one |
| 120 at half the period and Δ, which stands for 240 | keys after 39 s, but **readings did not recover** |
| 60 at a 2 s period, on 16 cores shared with compilers | **no recovery** in 60 s |

**Left.** Bad dealers force the ceremony whose rounds go by the clock, and 32 of those at once did not fit on 8 shared cores
([since made cheaper](starved-ceremonies.md)).
A failed epoch still costs about three healthy ones. A relay asks every station about each gap several times an
epoch, and held 233 MiB in that last run. After one slow signature a reach may use 15 coordinators for 256 epochs.

## Floods

Under `flood`, every event cost a station about 100 µs, even garbage. Liars had opened hearings for epochs before
the first, which never end, and each was shuffling the order of leaders at every event. Both are fixed, and garbage costs 5 µs.
But the shuffle was new. Against the code before it, `scripts/bench --reaches 1 --liars 14 --strategy flood`
shows next to nothing: 76 ms an epoch then and 73 now, where a healthy station took 9.

What is left is in proportion to the 900 messages: half is the kernel and QUIC, and a third is forged signatures.
Ignoring a proven forger would save that third. It was not built: it turns a flooder into a silent station, which costs
every epoch 2Δ.
