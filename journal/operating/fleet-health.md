# Seeing who is out, from the witnesses alone

## The problem

With 8 stations dead and 6 gauges unplugged, `basin status` printed `16/30 signing` and returned 0. The scorecard named them after
8 minutes, all as "silent". The first page came after the readings had stopped. A desk cannot connect to a station.

## Who decides a station's state

| Option | Result |
|---|---|
| The station reports its state each epoch | Not built. One word to four witnesses costs 670 bytes in packets of its own. And a liar would say `ok` |
| The agreement hands over the reports that it has checked | Not built. It ties health to the agreement, which need not look at a report that comes after it has closed |
| **The witness checks each station's own reports again, in mid-epoch** | Chosen. It costs one more batch of 30 signatures an epoch, and one signature. That time was not measured |

A station's word only explains a fault or admits one. The work starts from an event that only the daemon sends, so no simulated run changed.
On 30 real stations, 8 kills and 6 dead gauges showed after 1.9 epochs, and their return after 0.8.

## Bytes

A station's byte counters were read just before and after the middle of each of 290 epochs. The median quiet window had 0 bytes.
A word took 668 to 672 bytes, in both directions, with IP and UDP headers. One every 180 epochs is 3.7 bytes an epoch, and a start adds four or five words.
The allowance charges about 850 for such a word. By that count a day of the worst flapping averages 17 (`health/tests.rs`).

Wrong guesses:

- At first every word waited for the allowance. By arithmetic, a gauge that failed four or five times in an hour spent it, and its next fault would have shown as `late`.
  Now a fault's beginning is always sent, and only its end waits. The two come in pairs, so the bound is the same.
- The first word's figures stood for 15 minutes, so the table said "72 kB in 1 s". They are now told again each time that the uptime has grown fourfold.
- A newcomer showed as `offline` for half an epoch, since no report named it yet.

## Merging the witnesses

Taking the second worst of four findings needs no rule for each kind of lie. Texts have no order, so they need two witnesses that agree.
A witness's finding is an enum, and the desk supplies the sentence.

`status` asks reach by reach, so a hung witness costs it a timeout for every 12 reaches. `fleet` gives each witness one task, which asks for 8 reaches a request.
A paused witness then cost 1.0 s in all. Reading the charters on all cores took 1,000 reaches from 1.8-2.2 s to 0.8-1.0 s, but the machine was also
less loaded: 32 reaches went from 60 to 43 ms. The page shows 50 reaches at a time, so it is 90 kB for 1,000.

## Restarts

The view lags by up to 2.5 epochs, in which a quick script could stop a whole reach. So `may-restart` counts only stations that reported in an epoch
that began after the question. It rolled 9 stations and 4 witnesses in 44 s at a period of 2 s, with 6 refusals and no missed epoch.
Sites that ask at the same moment would all get a yes. A lease would need the witnesses to agree on it, so `--in-turn` deals out turns by the clock.

## Metrics and statuses

The `prometheus` crate writes the text. Its registry is not used, because the protocol holds no shared counters, and the registry would reorder
labels that scripts match. A hand-written encoder of 26 lines went.

`/healthz` stays 200 at a station whose gauge has failed, because its documented meaning is "caught up". The fault is in its body and in `basin_warnings`.
`status --json` still returns 0 for a stopped reach, because programs read the state from it.

## Tests that changed

- `every_metric_that_an_alert_reads_is_exported_in_a_form_that_prometheus_parses` is replaced by the first test of `interop/test_monitoring.py`, which also covers a dam, the dashboard and the reference.
- Tests that read the text of `basin status` no longer demand that it returns 0 (`authority`, `commissioning`, `days`, `founding`, `hosts`, `recovering`, `reputation`, `witnesses`). `readings` still does, and `fleet` checks both statuses.
- The driver's test leaves `Event::Vitals` out, as it does `Event::Wake`. The relay's test of labels builds a `Sample`.

No judge changed. The dashboard's queries ran against Prometheus 2.42, but the file was not loaded into Grafana, which was not available.
