# Judging the promises from outside

**The problem.** Every promise has conditions ("liars + out ≤ 14"). A judge that ignores them fails
good runs, and one that is generous with them passes anything. Tests that assert as they go mix the
two: each would have its own idea of when a station is out.

**What was built.** Clients write down answers without reading them, and the rig logs each fault with
the two times between which it took hold. One pure function then works out, for each epoch, which cell
of the table applied (`checker/basincheck/judge/conditions.py`). Scripts only inject faults. Where a
time is uncertain the judge asks two different questions: *may* a process have been out, which excuses
it, and was it *surely* absent, which forbids a signature that needed it.

A conditional judge can pass by judging nothing. So it counts how often each rule was put to the test,
a scenario fails if any of the five promises was never tested, every scenario must end with two signed
epochs, and a liar's scenario fails unless that strategy's own counters moved.

**Stalls excuse nothing.** The recorder notes when it was itself kept off the processor for over 50 ms.
It was tempting to count those epochs as "later than Δ". That would let a product that overloads its
own machine excuse itself, and the first full basin did exactly that. So stalls are only printed. They
did explain one run: 61 of 164 epochs of one reach were missed, every one in an epoch with a stall of
63 to 618 ms, nearly all while a full basin was failing to make its keys on the same machine.

**Namespaces, not port ranges.** Each scenario has its own network, mount and process namespaces. That
is needed for nftables and for a full disk anyway, and it also removes port clashes and leaked processes.

**The benchmark's client** has a process to itself and only notes when bytes arrive. Each signature is
verified afterwards, and the time that takes is added to its wait. CPU comes from the process's CPU
clock: `/proc/PID/stat` counts in 10 ms, and an epoch costs less. Each reach is sampled at the same
point of its own epoch, so the figures cover a whole number of epochs.

**Wrong guesses.**

- *That no server may speak of an epoch before the first.* Three scenarios failed because a station just
  started on an empty disk called such an epoch `unknown`. It cannot yet know which epoch was the first,
  and 404 would be wrong for the real ones. The rule now allows `unknown`, and only that, from a server
  in its two epochs of recovery.
- *That stations lead in order of number.* The order is shuffled, so "the first 14 lie" often left an
  honest leader in charge, and the attacks on the fast agreement were never tried. The scenarios now ask
  `basin-liar leaders`; the benchmark does with `--pick leaders`.
- *That counters show an attack to be real.* The `equivocate` liars counted double proposals in every
  split. But in the control, without witnesses, where they ought to get two readings, they at first got
  them in 0 of 8 epochs. Once they showed each side its own reading first, it was 4 of 8.

## With the second design

The judge lost three excuses. An emptied station is owed in two epochs among any liars, unless fewer than a quorum of witnesses
kept its parts. A cut between stations alone puts nobody out. And a lying witness in a partition no longer excuses a false
`missed`. A swap of witnesses is now logged by both names, so a newcomer does not inherit its seat's faults.

It gained what the table gives. With no honest witness up, a reading is unique and exactly in range only as in a partition.
A witness that lost its disk counts as faulty for epochs that some honest witness may not have seen settled. And a server
that restarted while no quorum of witnesses was up may say `unknown`.

Scenarios in which liars led now have a twin in which the first witness lies with them (`led-by-*`). Adding that witness to the
existing ones would have weakened some: with an emptied witness as well, the storms would have been promised less.
