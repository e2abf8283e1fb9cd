# A thousand reaches on four witnesses

**The question.** Can four witnesses of 8 cores found and serve 1,000 reaches of 30 real station processes? And do they then sign 99.9% of the
epochs that are owed, in a flood, with 14 liars in every other reach, once a witness is killed and a tenth of the stations lose their power?

One machine cannot answer it. The witnesses alone would take all of its 32 cores, and 30,000 stations at 5 ms an epoch need 30 more.
Reaches of three stations fit, but have a tenth of the links, packets and signatures.

**The answer is no.** Four such witnesses served about 850 reaches, and three did not hold 500.

## The machines

25 virtual EPYC machines of 8 cores, 3 ms apart: four witnesses, a relay, and twenty for the stations. `scripts/bench-lay-out` made the basin, with seed 301, the Guadalupe flood and `patient` liars.
Their network is a tunnel that runs on their own cores. It took up to 2.5 of a witness's 8, and carried about 100,000 packets a second each way. Each row is one run.

| Build | Reaches | What happened |
|---|--:|---|
| `a8683ded` | 1,000 | 355 keys, and then no more. The link was full of knocks, handshakes and retries, and 7,200 of 33,000 peers were connected. Witnesses took 28 to 96 s to start. The relay ran out of files |
| The same, letting 50 reaches in every 6 s | 1,000 | The same collapse, at 769 keys |
| `f8928527` | 1,000 | Witnesses started in 5 s. 850 reaches had keys after 7 minutes, and were on time, with a p99 of 2.7 s. Then about a quarter were on time, and later none |
| The same, after killing the stations of 400 reaches | 600 | **No recovery** in the minute that was watched. The link stayed full, also without the relay |
| `f8928527` | 500 | All keys in 73 s, and all 7,568 epochs on time, with a p99 of 2.5 s |
| The same, after killing a witness and cutting the power of 1,500 stations | 500 | 297 reaches kept 16 honest stations. **5,661 of their 6,710 epochs were signed (84%)** in two minutes, and 176 reaches missed two in a row |

Between the builds came [back-off on a full link](congestion.md), [few foundings at once](a-pool-of-threads.md), and a bound on the stations that a relay asks for rosters. They were not measured apart.
The relay had kept an idle connection to each of 30,000 stations.

The fall at 850 began as rows were being added to every trace, to lengthen the flood. That may have set it off. The witnesses' threads had about four cores, and shed 125 epochs a second.

An earlier build, `0c560bc`, made 320 reaches' keys in 12 s on 20 machines of 8 cores, and in 16 s among `mixed` liars. It had 9,353 of 9,353 and 4,483 of 4,485 epochs on time, on 1.1 and 3.1 cores.
So founding may have become slower for each reach. The two were not run side by side.

## What was checked

In the run of 500, every reading at the relay had a valid signature and lay in its honest range. **The checker's judge did not run:** the benchmark stopped at a witness's `/metrics`, which was longer than the 4 MiB that it reads.
It now counts such metrics as not measured. The answers of the other runs were not checked.

## What is in the way

- **With one witness dead, an epoch that any of the other three sheds is lost.** The misses came in spells, with the witness's process at 4.2 cores. Some began when its `/metrics` was read.
- **A reach costs 42 ms an epoch there,** where one reach alone costs 18. Of that witness's time, 26% was the kernel and 19% the C library, nearly all `malloc`. Another allocator is the first thing to try.
- **A collapse sustains itself.** What fills the link then was not counted by kind. A guess is every station's search for its `unknown` epochs.
- Stations that wait for their turn to found seem to keep asking: twice as many packets came in as went out.
