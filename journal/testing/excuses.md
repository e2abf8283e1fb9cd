# What the judge may excuse

**The problem.** Five times a run had failed, and the judge or the fuzzer had been given a rule that let it
pass. Each rule was wider than its run. To see how wide, I planted faults beside them: a node that runs the
product but leaves some actions undone, which the simulator cannot mistake for bad weather. The loosened
rules of the judge missed all six that were aimed at them.

**The method.** Put the original back, and read what fails. Fix the system if any protocol could pass.
Otherwise excuse only what the observer saw happen, and demand something else.

| Rule | With the original back | Outcome |
|---|---|---|
| No epoch owed on time while lying witnesses hold up a roster | 25 of 502 runs with two lying witnesses and swaps were late | Excused only until a station is handed the stamps. A newcomer can have no say sooner: two silent witnesses look like two that are cut off. None of the 502 is now late |
| No outcome owed for the epochs of lying witnesses | One run in 357 with four: one station had said `missed`, and the other held the permit | Only that is excused. One answer is final, and the other's `missed` would be false |
| No recovery owed after any lost disk in a storm | A scripted run: a bare quorum, and then a lost disk | Excused only if that very loss broke the last quorum. Fewer shares must not sign |
| A station is out if a late successor leaves it without a share | A scripted run was signed after 5,009 ms | The system was fixed, and nothing is excused |
| The fuzzer's lying witness answers after a storm | Scripted: two stamps, a closing and silence | Excused for each such epoch, until the witness answers. It looks like an honest witness that is cut off with a permit |

**Wrong guesses.** I meant to narrow the fourth rule too, since a station without a share cannot sign. But the
original already counts out whoever lacks the *old* share at the tick. So wherever it complains, a quorum holds
the old shares, and they fit the same key. I also expected the second rule to be about silent witnesses, and
it was about false closings.

**A second reading** planted three faults that passed. A lying witness that showed its stamp counted as silent, and
a witness's restart excused an epoch, or a repair, that was already overdue. All are now found. The fifth rule is the
only one that another protocol could do without: four witnesses can agree in rounds while one is silent. Ours speak once.

**Tests had been loosened for reasons that hid more.** The equivocators' test in a partition had passed only by
luck: they wasted their second decide a moment before the rival certificate came, and never put the witnesses to
the test. And the trial's last round had left the list of safeguards because no test missed it: the sweep's steps
were a hundred times its hops.
