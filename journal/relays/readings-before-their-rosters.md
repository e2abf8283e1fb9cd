# Readings that come before their roster, reports or voucher

One run of `scripts/promises` on ba0b8a80 broke P97, P99, P100, P103 and P121, and its records were lost. Four of them are races between a signed reading and something that no signature covers.

## A reading without its datum (P121)

A server gives a reading the datum of the newest roster that it knows. We first suspected the shared logs, parking and joining witnesses. None of them is a cause, and the fault was not rare: it showed for about 100 ms at most starts.

| How a reading overtook its roster | Fix |
|---|---|
| A node served its archive before its machine had published the saved rosters | The rosters beside the identity are published as the archive opens, if they name a datum. To refuse questions until then would have hidden saved readings for as long as the disk of the state stalled |
| One commit held a roster and a reading. The disk served the reading, and the roster waited for the commit's end | The disk publishes the roster, in its place among the writes |
| A relay fetched readings while its stream had yet to bring the roster | It takes no reading for which the source names another datum than its own rosters do |
| A node was away for the calibration. News had been queued for it, its questions were answered, and the proof of the time is a reading too | Each waits until the node's position shows a roster with that datum. A node that learns of a new datum tells its position again in that epoch |

We guessed that the last case had a window of one round trip. In the simulator a station or a witness came back at twelve moments of an epoch, after a crash or a cut:

| | Returns that recorded a reading first, of 48 |
|---|---|
| Before | 38 |
| With news and answers held back | 18 |
| With the proof of the time held back too | 1 |

The last was a witness after a cut. Stations do not hold back their answers: a witness seldom tells them its position, so an old one could deny it readings for good.
A lying witness can also pass a reading on first. Only a datum in the signed text would end both cases, and that text is fixed.

Trials on real processes then found three more cases:

| Case | What we did |
|---|---|
| A node that had left kept later rosters in its data directory, and read them only after its archive was served. It gave the old datum in 4 restarts of 5 | Those rosters are published as the archive opens too |
| The relay's new rule left a source's newest reading out, but the source still counted as heard. With a slow clock the relay then gave a reading from before its outage as `latest`, in 8 starts of 8 | The relay asks that source again, and has not caught up until then |
| A relay that has lost `pin_dir` serves its history without the datum, for as long as it reaches no witness. So does a node without its saved rosters, for a moment | Left. The archive does not record which roster its readings need, and that would change the data format |

## A reading without a bound (P99)

A witness that is joining or has left hears of readings, but gets no reports. The relay follows it too, and its stream could overtake the reports on the others.
Six runs of the two scenarios on busy cores did not repeat that. A reach of four stations at 500 ms did: 0 of 20 readings lacked a bound before six swaps of witnesses, and 2 of 60 during them.

A relay that had a bracket for the last epoch now holds a new reading until it has one for that epoch too. It waits a quarter of a period at most, and never over 500 ms. To ignore witnesses without a seat would have left the same race to one that has restarted or lies.

## No reports after a rebuild (P100)

A relay serves only the reports that a voucher proves. After a rebuild the last voucher names too few stations for a bound, and the first reading can come before the next voucher, so the answer was 404.
The question now waits 1.5 s for that voucher, as it did where the relay had none. We found this by reading a record in which the old voucher proved 4 reports of 9, and did not see the breach again.
An epoch whose roster is replaced before anybody vouches for it keeps its 404.

## A check that failed for a sound reach (P103)

A relay that wakes from a pause of over 20 s answers the waiting questions before it judges the readings, and so says that its alerts have stopped. With five relays paused for 23 s, `fleet --check` failed in 3 tries of 3.
The command now asks such a relay again after 500 ms. Another code for stopped alerts would have let the check pass where they have really stopped.

## Two alerts with one identifier (P97)

The copies differ only in which valid signature they carry, as the manual says. An identifier that covers the signature gave [a warning that nobody ended](../bugs/alerts/bug-337-two-signatures-two-alerts.md), so the product is unchanged.
