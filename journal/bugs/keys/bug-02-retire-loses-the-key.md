# Bug 2: `retire` erased the only good sharing

**Found by** the reviews of the last release.

**How it showed.** Among 14 liars, `retire` asked for no `--without` though an honest station had no new share, and the key was lost. There were four ways: a station
emptied just after it posted its key, one lying witness, forged HTTP answers, and a station that was heard but had not heard a quorum. A fast clock skipped its minute, too.

**Cause.** It took a station that the witnesses called "in touch" for a minute, and that had not complained, for one that holds a share. No report can show that.
Three mends of the reports each closed one way, and left the fourth.

**Fix.** Every holder has signed its confirmation, is barred by a settled record, or is named in `--without`, and 16 unbarred ones have confirmed (`log/retirement.rs`).
`Register::keep` checks that before it signs, online and offline. The simulator's operator uses the same rule, and is no longer told who is honest: a script names
stations, and the random operator is told only how many lie. The minute's watch and the reports of who is in touch are gone. A witness still signs and dates its report, for the other commands.

**Tests.** `k6_retire_refuses_while_…` and `k6_retire_keeps_the_old_share…` in `adversary/tests/attacks/erasure.rs`, whose earlier forms lost the key on 6cf2866; the unit tests in `basin/src/authority/retire.rs`;
`old_shares_wait_for_a_dead_station…` and `a_site_joins…` in `basin/tests/cli/swaps.rs`.

**Cost.** A liar that withholds its confirmation must be named. A refusal takes 15 s, and a success no longer takes a minute. `order choose` is gone, and `order retire` takes `--receipt` and `--without`.
Formats: a position loses `up_ms`; the `keys` document loses `out_of_touch`, `silent` and `is_newly_started`; a receipt gains confirmations and a time.

**Left.** An operator who names honest stations can still lose the key, and is told so.
