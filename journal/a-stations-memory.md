# A station's resident memory

**The problem.** A station has over 20 MiB resident, and the target was 12. **No change was made, and the target is missed.**

Only 2.5 MiB are private. The rest are clean pages of the program and of the C library, which the kernel can drop and all stations of a machine share.
The kernel maps 64 KB around each page that is touched, and a station's functions lie all over the program. So it has three quarters or more of all the code resident, though much of that is never run.

Each row is one station of 30, 22 to 25 s after `basin up`, in one run. All builds but the first had frame pointers.

| Build | Code, MiB | Of that resident | All resident |
|---|--:|--:|--:|
| Release `433fbe22` | 21.0 | 15.3 | 21.4 |
| `fa35ccc4` with a few changes to the relay, `lto = "fat"` and one unit of code generation | 18.7 | 15.7 | 21.7 |
| About `449dec98`, with the release profile | 23.7 | 19.6 | 26.1 |
| The same, with `opt-level = "s"` | 15.0 | 13.6 | 20.7 |

| Option | Why not |
|---|---|
| Fat LTO | It still leaves over 21 MiB, and its last step keeps one core busy for over five minutes. The same source was not measured without it |
| `opt-level = "s"` | It saves 5 MiB, but witnesses and relays run the same program, and are short of CPU. What it costs them was not measured |
| Fewer threads | All private memory together, stacks included, is 2.5 MiB |
| A program for stations alone | An earlier trial gave 14.5 MiB, without upgrades, pruning or the relay's client, which a real station needs. It would also be a second file in each package and each upgrade |
| Dropping the pages after the start, with `madvise` | It needs `unsafe`, and frees nothing that the kernel could not take anyway |
| An order for the linker, which puts a station's functions together | Not tried, and the likeliest way to 12 MiB. It needs a generated list of thousands of symbols, which must be renewed as the code changes |
