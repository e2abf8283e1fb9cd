# Keeping crowds apart from dams

All figures are from `scripts/bench-dam-lag`: 2,000 clients, 32 reaches, the relay on two cores, and runs of 3 to 6 s.
The machine's load average was between 60 and 650, and the client shared one core with the stand-in witnesses and the dam.
Most are single runs. Old and new were not alternated three times, and the new program was built without LTO.
A quiet machine had neither `wrk` nor nginx, so only the crowds that never read were run there.

## The problem and the floor

One runtime followed the witnesses, sent the streams and built every answer. A reading waited several times behind 2,000 tasks.
Without a crowd a reading takes about 10 ms through a relay, which is the floor. A request among 2,000 of its own kind
has another: one turn for each of them. That is 43 ms for `latest`, at the 46,000 a second that these cores gave.

| Crowd | Stream's worst ms, before and after | Worst other request of the dam | Answers a second |
|---|--:|--:|--:|
| Alerts, not compressed | 4,997 → 20 | 4,735 → 18 | 1,666 → 7,373 |
| Reach page | 2,238 → 25 | 849 → 66 | 12,185 → 15,023 and 24,497 |
| Chart, 24 h | 531 → 13 | 258 → 35 | 411 → 25,892 |
| Range of 1,000 | 4,943 → 13 | 4,556 → 58 | **1,301 → 647 and 798** |
| CSV, 24 h | 5,043 → 12 | 2,877 → 11 and 190 | **174 → 104 and 131 MB** |
| `latest` | 107 → 16 | **58 → 11 to 173** | 42,897 → 31,639 to 46,570 |

The threads and the cache were not measured apart. Ranges and CSV are not cached, so their rows show the threads and queues alone:
they cost downloads a quarter to a half of their speed under a crowd. In a profile of the reach page, about a third of the time was in the kernel's switching and waking of threads.

## Decisions

- **The whole connection moves to the bulk threads.** Moving only the handler would leave the writes behind, and one of the feed takes 0.2 ms.
- **A queue for each route.** With one queue, a dam that fills a gap would wait behind every download.
- **No lower priority for the bulk threads** (argued, not built). They hold the archive's locks, so one that is starved would hold up a stream.
- **Versions, not expiry,** in the cache (`quick_cache`). An expiry would add to nginx's second. Downloads and ranges are too many and too long to cache.
- **A stream leaves the HTTP library after its head.** It takes 3.1 KB in place of about 13. Under `prlimit --data` of 128 MiB all 13,000 streams are served, in 84 MiB.
  The old relay did not even start there with 32 reaches, probably because its threads' stacks count as data.
- **`stale-while-revalidate=1`** stops nginx's stampede, since `proxy_cache_lock` covers only new entries. `proxy_cache_use_stale` has no time limit, and stays off.
  With the same new nginx file, the old relay got 2,001 requests in 4 s, and nginx gave 4,714 and then 1,475 charts a second. The new relay gets 2 or 3, and nginx gives 49,423 to 54,560.
  Beside a build on the same cores it gave only 8,040 and 10,734.
- **Areas of 40 reaches.** A poll is 10.0 KB at 32 reaches. At 1,000 it is 0.35 KB on the first page and 9.0 KB in an area. At 3,334 the first page's is 0.36 KB;
  that relay never caught up on three shared cores, so its area's figure means nothing.

## Wrong guesses

- Streams and requests first shared one pool of memory, at 28 KiB a request. The relay died when 13,000 downloads followed 13,000 streams.
  A request takes about 42 KB, and the allocator probably did not reuse what the streams had freed. Fixed shares peak at 111 MiB of 128.
- A reach was guessed at 448 KiB. It takes up to 700.
- A relay of 1,000 reaches ran out of its 20,000 files at its start, and stopped. It now has at most 256 requests open to a server, and uses 5,390 files. Its threads went from 523 to 139.
- 2,000 subscribers to all of 1,000 reaches held a stream up for 1,009 ms. With events gathered it was 19 ms, though on the quiet machine.

## What is left

- Following 1,000 reaches takes 1.1 to 1.9 cores, half of it for the reports' signatures. On two cores a crowd takes enough of the rest to make streams 3 s late.
- `present` takes up to 273 ms in a crowd on `present`, and 173 ms in one on `latest`. A short range takes up to 330 ms in a crowd on short ranges.
- A full relay tells a dam from the crowd only by its address.
