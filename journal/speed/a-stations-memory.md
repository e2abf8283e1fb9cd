# A station's resident memory

**The problem.** A station had 23 to 27 MiB resident, and the target was 12. **It is still missed.**

A link order gave 11 to 12.7 MiB after the start on amd64, and 13.4 after two pages. It is commit `cfcf22b8`, and was removed again. It missed the target too, gained nothing on ARM, and really saved 5 MiB of page cache.
For that it needed a generated list of 900 KB, which a few commits made stale. Bring it back only as a step of making a release.

## Where the memory was

| Part | MiB |
|---|--:|
| The program's code, of 23.9 | 17.1 to 20.2 |
| Its constants and its table of relocations | 2.0 |
| The C libraries | 2.0 |
| Private: heap, stacks and relocated data | 2.4 |

A trace with a breakpoint on every function showed that a station enters 5,400 of 35,500 functions, which are 4.6 MiB. They lay on 9.5 MiB of 4 KB pages, and the kernel maps 64 KB around each page that is touched.

## Options

Each row is one station of 30, 15 to 25 s after `basin up`, in one run of a release build on a busy machine. The figures move by a MiB or more with the way that the program's file was written.

| Option | Resident MiB | Verdict |
|---|--:|---|
| No change | 23.5 on tmpfs, 26.8 from a copy on ext4 | |
| Packed relocations | 0.9 less | No: the program would need glibc 2.36 |
| Link order by crate | Computed: no gain | No |
| Link order by crate and name, without the name's hash | 14.9 | No: one name covers every instance of a generic function, so the block is 8.2 MiB |
| Link order by exact names | 11.5, before the founding | No: the hashes change with every version, dependency and compiler |
| **Link order by names in the `v0` scheme, which spell out the types** | 11.0, and 12.7 from a copy on ext4 after 50 s | Built, and removed. Wildcards stand for the crates' hashes. The link takes 4 s in place of 1 |
| The same with GNU ld 2.40, which ARM builds use | The link was stopped after 4.5 minutes | No, so only `lld` gets the list |
| Fat LTO, in an earlier trial | 21.7 | No: its last step takes over five minutes |
| `opt-level = "s"`, in an earlier trial | 20.7, from 26.1 | No: witnesses and relays run the same program, and are short of CPU |
| A program for stations alone, in an earlier trial | 14.5, without upgrades, pruning or the relay's client | No: it is also a second file in each package and each upgrade |
| Dropping the start's pages with `madvise` | Not tried | It frees nothing that the kernel could not take anyway |

With the order, a daemon also stopped building the whole tree of commands. That change was not measured by itself.
A first list gave 18 MiB, because it missed the names to which link-time optimisation adds a suffix.

## Over time

These are the 29 stations that stay through a swap, with a period of 1 s, in MiB.

| When | Least | Median | Most | Private, in one station |
|---|--:|--:|--:|--:|
| After the founding | 10.7 | 11.0 | 11.3 | 2.3 |
| After a swap | 11.4 | 11.8 | 12.1 | 2.4 |
| After 87 epochs, with a page | 12.6 | 12.9 | 13.2 | 3.4 |
| After 163 epochs | 12.7 | 13.4 | 13.8 | 3.7 |

Without the order, a station had 24.5 MiB after 79 epochs. Most of the growth is private memory. Its cause, and where it ends, were not found.

## What it saves, and what it costs

Private memory is unchanged. The pages that are no longer mapped were clean and shared, and the kernel could already drop them.
What a machine really saves is about 5 MiB, once: the code that a station needs now fills 4.5 MiB of the page cache in place of 9.5.

A witness is no slower. Five witnesses took 207, 169 and 160 ms in three spans of 12 s, and 199, 168 and 164 without the order, side by side on one core.

The list is 900 KB, and goes stale as the code changes: each function that it lacks can cost 64 KB. A few later commits already raised a new station from 11.0 to 12.5 MiB. `scripts/station-code` renews it. It covers a healthy station whose gauge is a trace, so liars or a Modbus gauge touch more.
