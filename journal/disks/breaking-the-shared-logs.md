# Trying to break the shared logs

[The shared logs](shared-logs.md) and the relay's batches of reports were tried on real processes, on a busy machine, at periods of 0.5 and 1 s.
A crowded server is cheap to make: give it 258 charters, and run the stations of two. That does not load its disk as 258 running reaches would.

## What it found

| Fault | What happened | The mend |
|---|---|---|
| `data/` comes back empty under a running server | The reaches reopened their own files and dropped their warnings, but the shared log stayed open as a deleted file. At a power cut the witness lost 16 of the 16 readings that it had served since, and so did a crowded relay. Without the fault they lost none | A commit fails unless its file is still the one at its path. A relay that reopens a reach reopens its section too. They now lose none |
| The end of the log of marks is lost, and `data/` too | Damage was noticed only by a sound commit behind it. One unreadable block took four marks, and a truncation some twenty. The older mark passed for the newest, and `basin vouch` asked for no roster | An unreadable block after the last record, or a file under its first length, loses every mark |
| A reach awaits its founding | `basin backup witness` failed, because it took the empty file that a witness makes ahead of time for a history without a key | It looks for an outcome |

An end that reads as zeros, or a log that has grown and is cut to over 128 KiB, still looks like a power cut. To tell them apart, every commit would have to write its place into a second sector.
No run made a witness vote twice. The second find shows only that its guard was gone.

## What held

| Trial | Runs | Result |
|---|--:|---|
| A witness and a relay lose their power (17 times), are killed or are stopped, and start with their peers paused. One reach is dark for up to 22 s in every other round. With 2 and with 258 charters | 26 | Each served again all that it had streamed |
| `data/` is emptied, put back from a live copy, or loses its shared logs or one reach's state. Three of four witnesses at once with their marks, or one without. With 2 and with 258 charters | 20 | Readings resumed within 4 s, and no two servers disagreed |
| A full disk for 100 s, then a power cut, with 3 and with 258 charters | 2 | Nothing that was served was lost |
| Data of 0.2.0 after a kill, with one witness emptied and two killed as they first start, and then three more restarts | 1 | Nothing was lost |
| A backup of a running witness, and a restore beside the identity alone | 2 | The witness served all that it had served before |
| A relay beside one from before the batches: stragglers, dark stations, a paused witness, and late reports with and without a restart of all witnesses | 2 | The same reports. The median report or outcome came between 2 ms sooner and 1 ms later |
| A crowded relay is killed while stragglers' reports wait in memory | 3 | It fetched them all again |

Receipts and the wiping of parts were read, and tried only by the existing tests. So was the relay's check of signatures.
