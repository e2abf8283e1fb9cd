# Agreeing on a scorecard without getting in a reading's way

**The problem.** A station may spend 20 KB and 7 ms on an epoch, and used 13 KB and over 6 ms. In a plain
Dolev-Strong broadcast each of 30 stations passes 29 lists of scores on to 28 peers: 812 messages of about
320 bytes, or 3.6 KB an epoch at one scorecard in 72. Liars choose when the passing on happens, so it could
also fill a cellular uplink right after a tick.

**What we did.**

- Rounds last two epochs. Nothing is sent before 30% or after 80% of an epoch, nor before the epoch has its
  outcome, and then at 250 bytes a millisecond at most.
- Before passing anything on, stations exchange a digest of all that they have accepted. Those whose digests
  match need nothing from each other.
- The scorecard is a third kind of motion, for the same decides, stamps, permit and signing. Its one special
  rule is that its slot expires at 80% of the epoch. So it needs no proof of a miss, no waivers and no late
  signing, and it is simply moved again in the next epoch. Two slots may then sign a scorecard each. On a
  timely network they are the same one, and on any network an honest station stands behind every fault.
- Equivocation is proved by two signatures, which are passed on once. Scores alone would not do: liars can
  show their two faces so that fewer than 15 honest stations notice.

**Measured** in the simulator, 30 stations, by `cargo test -p basin-adversary --test reputation --
--include-ignored --nocapture`. Bytes are an honest station's up to the first scorecard, with 60 for each
message's headers. Liars are 14, on cellular links. No epoch was missed, and every scorecard was signed.

| Liars | Mean, KB | Most, KB | Last sent, ms after a tick |
|---|---|---|---|
| None | 22 | 84 | 1,511 |
| `silent` | 92 | 151 | 3,315 |
| `stall-signing` | 68 | 90 | 1,809 |
| `slander` | 189 | 892 | 3,336 |
| `worst` | 201 | 220 | 3,935 |
| `mixed` | 276 | 330 | 2,762 |

On 30 real processes (release build, loopback, a busy machine) we read each station's CPU time and bytes after
every epoch. One scorecard's three epochs of work exceeded the median epoch by 26.0 KB and 12.0 ms in all:
**360 bytes and 0.17 ms an epoch.** That is a single sample, and leaves out noting 30 reports in each epoch.

**What falls short.** With liars the share is 0.9 to 3.8 KB an epoch, and 12 KB for the one station that
slanderers pick. Silent stations send no digest, so they are sent everything. And a short outage can cost two
scorecards: in one run 16 epochs in a row were missed, which fell on the first rounds of one review and left too
few epochs of the next span to judge.

**A hole that we found on rereading.** A station answers a waiting signer with the signature. Liars could
ask that way for the 1.5 KB scorecard right after a tick. Now that too is answered only in the lull, and
`slander` asks at every tick.
