# Tests, judges, and reviews of what is left

[The journal's front page](../README.md) says how to read these entries.

## The decisions of 0.4.0

| Entry | About |
|---|---|
| [the-bugs-scripts-on-0-4-0](the-bugs-scripts-on-0-4-0.md) | The bugs' scripts on 0.4.0 |
| [a-record-of-b8391fd2](a-record-of-b8391fd2.md) | A record of clients after the later fixes, checked against every promise |
| [a-record-of-b1f71a11](a-record-of-b1f71a11.md) | A record of clients, checked against every promise |
| [the-fixes-to-heirs-and-to-history-at-relays](the-fixes-to-heirs-and-to-history-at-relays.md) | An independent test of the fixes for bugs 1600 to 1603 |
| [checks-of-0-4-0](checks-of-0-4-0.md) | The checks of the first fixes for 0.4.0 |
| [the-second-fixes-to-gauges-and-datums](the-second-fixes-to-gauges-and-datums.md) | The second fixes to gauges and datums, tested |
| [the-fixes-to-dropped-seats-relays-and-tools](the-fixes-to-dropped-seats-relays-and-tools.md) | An independent test of the fixes to dropped seats, history from relays, and the operator's tools |
| [second-fixes-to-datums-and-rosters](second-fixes-to-datums-and-rosters.md) | An independent test of the second fixes to lists with datums, receipts and rosters |
| [unreadable-files-and-lost-rosters](unreadable-files-and-lost-rosters.md) | Unreadable files and lost rosters |
| [the-fixes-to-warnings-and-gauges](the-fixes-to-warnings-and-gauges.md) | An independent test of the fixes to warnings and gauges |
| [runbooks-crossed-and-interrupted](runbooks-crossed-and-interrupted.md) | The runbooks, crossed and interrupted |
| [power-cuts-and-kept-records](power-cuts-and-kept-records.md) | An independent test of the core: power cuts, narrow links and kept records |
| [fixes-to-orders-and-closed-reaches](fixes-to-orders-and-closed-reaches.md) | An independent test of the fixes to orders and closed reaches |
| [fixes-of-wrong-levels-checked](fixes-of-wrong-levels-checked.md) | The fixes of wrong levels, checked |
| [clients-beside-slow-and-lying-relays](clients-beside-slow-and-lying-relays.md) | Clients and connectors, beside slow and lying relays |

## The decisions of 0.3.0

Read these first, since they replace many of the older rules below. [what-is-left](what-is-left.md) says which wrong answers they leave, and why.

| Entry | About |
|---|---|
| [a-faster-simulator](a-faster-simulator.md) | A simulator that does less arithmetic, and sends the same bytes |
| [ci-side-by-side](ci-side-by-side.md) | The tests that wait for real epochs run side by side |

These entries record the trials of those decisions.

| Entry | About |
|---|---|
| [the-last-check](the-last-check.md) | Every run of the independent checks on the release |
| [removed-safeguards](removed-safeguards.md) | Which tests notice that a safeguard is gone |
| [replaced-tests-of-0-3-0](replaced-tests-of-0-3-0.md) | The tests that these changes replaced, checked |
| [where-the-changes-met](where-the-changes-met.md) | The faults that showed only when all the changes ran together |

## The features around the agreement

| Entry | About |
|---|---|
| [changed-tests-checked](changed-tests-checked.md) | The tests that changed with the fixes, checked |
| [contradictions-settled](contradictions-settled.md) | The documents' 35 contradictions |
| [limits-checked](limits-checked.md) | The arguments that a case cannot be fixed, checked. Many have since been [mended](what-is-left.md#what-was-mended-in-030) |
| [wrong-answers-that-stay](wrong-answers-that-stay.md) | The wrong answers that stay, and why. Many have since been [mended](what-is-left.md#what-was-mended-in-030) |
| [later-tests-checked](later-tests-checked.md) | The tests that changed with the later fixes, checked |
| [runs-outside-ci](runs-outside-ci.md) | Runs that CI does not make |
| [last-tests-and-arguments-checked](last-tests-and-arguments-checked.md) | The last tests and arguments, checked |
| [leads-from-the-last-record](leads-from-the-last-record.md) | Leads that led to no change of the code |
| [what-is-left](what-is-left.md) | The wrong answers and losses that are left |

## The witnesses' agreement

| Entry | About | Now |
|---|---|---|
| [agreement-tests](agreement-tests.md) | Tests and judges that changed with the agreement | Stands |

## One change for each family of bugs

| Entry | About | Now |
|---|---|---|
| [replaced-tests-checked](replaced-tests-checked.md) | An independent check of the tests that these changes replaced | Stands |
| [runs-after-the-root-changes](runs-after-the-root-changes.md) | The full basin, and two faults that CI found | Stands |

## The second design

| Entry | About | Now |
|---|---|---|
| [second-simulator](second-simulator.md) | The judge by the second table, and what it found | Stands |

## Testing

| Entry | About | Now |
|---|---|---|
| [outside-judge](outside-judge.md) | Clients record, and one function judges afterwards | Stands |
| [simulator-judge](simulator-judge.md) | Promises are demanded where owed, and a signature counts if it could be made | Stands |
| [who-is-out](who-is-out.md) | Only injected faults put a station out | Stands; the breaches that it found went with the first design |
| [excuses](excuses.md) | What a judge may excuse | The method stands; the excuses went with the first design |
| [liars](liars.md) | A liar is an honest node in a shell of tricks | Stands; the holes that they found went with the first design |
| [fuzzing](fuzzing.md) | Live machines are fuzzed from recorded tapes | Stands |
| [removed-safeguards](removed-safeguards.md) | Safeguards are taken out of a copy of the source | Stands, with a new list |
| [retired-tests](retired-tests.md) | What became of each of the first design's tests | Stands |

## Records of runs

| Entry | About | Now |
|---|---|---|
| [second-campaign](second-campaign.md) | Every fault scenario on the second design, and those that failed | Open: `basin-plead` |

## Further entries

| Entry | About |
|---|---|
| [promise-checks](promise-checks.md) | Runs of the promise check |
| [the-last-round](the-last-round.md) | The last round: what was checked, and what was not |
| [the-runbooks-under-systemd](the-runbooks-under-systemd.md) | The runbooks and the upgrade from 0.3.0, followed with the packages |
