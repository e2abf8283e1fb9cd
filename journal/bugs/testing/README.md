# Bugs in tests and judges

[The journal's front page](../../README.md) says how to read these entries.

| Bug | About | Now |
|--:|---|---|
| [57](bug-57-eased-tests.md) | Tests that were eased, flaky, never run, or blind to a safeguard | Fixed |
| [58](bug-58-checker-excuses.md) | The checker's judge excused what was promised | Fixed |
| [58](bug-58-simulator-excuses.md) | The simulator's judge excused what was promised | Fixed |
| [146](bug-146-unnoticed-safeguards.md) | Four safeguards could be taken out, and no test failed | Fixed |
| [190](bug-190-a-lie-never-sampled.md) | The test of a witness that lies about the present failed by chance | See the entry |
| [441](bug-441-epochs-after-the-last-survey.md) | The ledger called epochs lost that nobody had asked for | See the entry |
| [442](bug-442-tests-that-could-skip-or-clash.md) | Tests could skip in CI, or fail by chance | See the entry |
| [505](bug-505-attacks-that-did-not-bite.md) | Three attacks did not reach the rules that they test | See the entry |
| [680](bug-680-slow-tests-rewrote-samples.md) | `scripts/slow-tests` ran the tools that rewrite frozen samples | See the entry |
| [681](bug-681-messages-without-a-sample.md) | Fifteen kinds of message had no frozen sample | See the entry |
| [682](bug-682-ordeal-mixed-expected-failure.md) | `ordeal-mixed` failed for a known issue, which could hide others | See the entry |
| [686](bug-686-safeguards-could-not-all-run.md) | `scripts/safeguards` stopped before it took any safeguard out | See the entry |
| [1580](bug-1580-a-test-counted-the-relays-regular-question.md) | A test counted the relay's regular question | See the entry |
| [1711](bug-1711-a-mock-name-server-kept-its-port.md) | A mock name server kept its port from the next test | See the entry |
| [1712](bug-1712-a-lying-witness-had-no-turn.md) | A lying witness had no turn in its scenario | Fixed |
| [2030](bug-2030-a-mock-witness-waited-for-ever.md) | A test's stalling witness waited for ever | See the entry |
| [2032](bug-2032-a-dams-age-was-a-second-too-high.md) | A dam's age was a second too high in a test | See the entry |
| [2450](bug-2450-a-test-took-another-witness-for-the-asker.md) | A test took another witness for the asker | See the entry |
| [2480](bug-2480-the-outnumbered-scene-fails-by-chance.md) | The scenario `four-witnesses-outnumbered` fails by chance | See the entry |
| [2500](bug-2500-a-dead-leaders-round-fails-hoard-then-crash.md) | A dead leader's round can fail the scenario `hoard-then-crash` | See the entry |
