# The stations answer a dam's challenge

**The problem.** A dam knew the witnesses only from a voucher, and a voucher never expires. Three tests showed what followed.
Former witnesses' keys gave a starting dam an old level, three lying witnesses slowed a running dam's time without limit,
and a voucher without its roster hid a change of datum. Only the group key outlasts every member, so it has to speak for the present.

**The rule** is P5 in `docs/protocol.md`. The model of its ration is `crates/protocol/tests/challenge_model.rs`.

## The ration

Anybody can ask, and strangers may add at most 8% to the signing. None of the losing options was built: each failed on paper.

| Option | Cost under a flood | Why it lost or won |
|---|---|---|
| Every dam asks each minute | 8%, always | It leaves nothing for a start, and a running dam's level would depend on it |
| One answer an epoch | 100% | Too dear |
| One bucket that all witnesses share | 7.7% | A lying witness empties it with pools that leave the dam out |
| A bucket for each witness, filled together | 7.7% | The answers come in bunches, 65 epochs apart among five |
| **A bucket for each witness, filled in turn** | 7.7% | An answer every 13 epochs or so, and no message between witnesses |

Each witness saves four answers, so 20 dams can start in successive epochs of a quiet reach. Dams that start together share one answer.
In the model the longest wait under a flood is under 13 epochs plus one for each witness, and 13 more beside a faulty witness.
That is more than "a few epochs", and no ration of 8% can do better without telling dams from strangers.
So the stations' own signatures, which are needed anyway where only 15 are left, are gathered in any epoch in which somebody asks. They give quality 6 meanwhile.

## What we changed on the way

- **Rounds, as for `present`, would let a stranger keep a dam out.** A stranger who asks first puts the dam in the next round, and the ration may sign only every other round. A server's nonce therefore covers all its waiting clients.
- **One request for either kind of answer would let one witness block the key's.** It answers with the stations' signatures just before an honest witness finishes, and the dam's request is gone. The two kinds have separate pools.
- **One long request would let a source age the answer.** The floor is the tick of the signed epoch, counted from the answer's arrival. So a dam asks anew each period, and drops an answer after two periods and 2 s.
- **A witness that has answered does not tell the others.** The server withdraws its nonce instead, or each witness would spend an answer on it.
- **Challenges have their own record of signers.** They travel on the bulk lane, and a late share there must not count against a station for readings.
- **A small jump of the dam's clock does not wait for an answer.** Otherwise each correction by a time server would cost a running dam its level.

## The cost

These are from one run of the simulator with 30 stations and five witnesses, and count the messages' own bytes. An ordinary epoch there has 716 messages and 191 KB.

| One answer | Messages | Bytes | Of an epoch's bytes | Time from the question |
|---|--:|--:|--:|--:|
| The group key's | 103 | 9.1 KB | 4.8% | 308 ms |
| 15 stations' own | 71 | 4.9 KB | 2.6% | 305 ms |

A reach that nobody challenges pays nothing. A flood costs it one threshold signature in 13 epochs, and one plain signature of each station in each epoch, which is outside the 8%.
Together that is about 3% more bytes. A station whose own server is flooded also sends each witness up to eight nonces a period.

On real processes with a period of 2 s, a dam had quality 1 after 60 ms. Two that started just after that answer waited for the next epoch's, which took 2 s.

## A fault that this showed

With three of five witnesses up, a dam that restarted behind a relay never got the time. A witness's server answered `present` only after its third try, at 1.5 s, and the relay's own round ended at 1.5 s too.
A server whose last round confirmed nothing now answers a nonce after one try, if it holds enough answers for a dam.

## What is left

A running dam does not challenge the reach again by itself. So three lying witnesses and sources that all lie can hide a swap from it.
An answer fixes the time only to within four periods and 2 s, which three lying witnesses can use once, and not again and again.
