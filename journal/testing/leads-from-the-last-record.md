# Leads that led to no change of the code

An independent record of twelve basins under faults left some breaches untraced. Its raw data was gone, so those verdicts come from its counts and from reading the code.

| Lead | Finding |
|---|---|
| Seven times, an alert's identifier came with a second text | The identifier hashes all of the text but the reading's signature, and relays can hold different valid ones ([bug 337](../bugs/alerts/bug-337-two-signatures-two-alerts.md)). The manual now says so |
| 38 streamed readings had no `bound_mm` | Each came from a relay that was paused, cut off or restarting, or had just been. It lacked the reports, and a reading does not wait for those |
| Two swaps of witnesses took 80 and 96 s | Stations were away for long, and a removal waits for a station of which too few parts would stay (R4). That fits, but was not shown |
| A dormant connection sends old positions and bounds on the time | An old bound lies in the past, so the station holds its report and asks again (T3). That costs a round trip. One old position withdraws no time (T2) |
| A reopened archive keeps its runs of undecided epochs | A signed page listed them, which stays true though the page is lost |

## The tests that had been eased

These were run.

| Test | Finding |
|---|---|
| `s7_the_worst_liars_are_found_out_…` let one run of six be late | None is. It demands that again |
| `s7_…_after_three_epochs` has 4 starts, and had 30 | One of 30 is late, at 5,183 ms, even if that epoch loses no packet. The rest take 3,400 ms. That is [bug 52](../bugs/agreement/bug-52-worst-liars-on-stalling-radios.md), which has its own expected failure. The 4 starts stay |
| Two tests of orders no longer looked at the last sharing | It is the present stations'. They demand that again |

An idle link's 6.2 s, a witness's five ticks and a flag's seven pages are real slowdowns within the promised times, and were left.
The process rigs still swap with `--despite-old-shares`, so only the command-line tests and the simulator try the default.
