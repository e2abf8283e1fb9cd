# Fuzzing a station that is alive

**The problem.** Random bytes stop at the decoder, and the rest stop at a signature. The code that is
worth fuzzing runs only in the middle of an epoch or a ceremony, for messages that are validly signed.

**Options.**

- *One long-lived station, fed input after input.* It would be fast, and a crash could not be replayed
  from its input. Not built.
- *A whole simulated reach for each input.* It would pay for a key ceremony every time. Not built.
- *Tapes* (chosen). The simulator records all that each node of a 4-station reach meets in several
  lives. An input restarts one machine from that disk and seed, plays part of its tape, and bends or
  invents messages in between. The fuzzer holds every identity and signs what it made. Invented messages
  come from a deserializer that favours the open epoch, real seats and real points, so a new kind of
  message needs no new generator.

**Measured.** Decoders take 20,000 to 50,000 inputs a second on a core of a busy machine. The station
takes 300 a second with the shortest scripts, and about 100 with long ones.

**A miss.** No target found a crash in 144 million inputs, while reading found two overflows. Both needed
two unlikely steps with no new coverage after the first. The liars in the simulator found more in minutes
than the fuzzer did in all: the holes here were in timing and in cost, which do not panic.

**A wrong guess.** libFuzzer lengthens inputs slowly by default. After the first run its longest station
script was 8 bytes, which is hardly one move. `scripts/fuzz` now turns that off.
