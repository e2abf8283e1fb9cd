# A serial gauge's late answer

**The problem.** A slow read must give no report, never an old value. Modbus TCP is easy: each sample
has its own connection. RTU numbers no answers, so one that comes a period late looks exactly like a
prompt answer to the next question.

**Tried.**

1. *Empty the input before asking.* Needed, but not enough: with `pymodbus` answering 1.1 s late and
   a sample each second, the second and third samples each returned the level from a second before.
2. *After a failure, ask twice and keep the second answer.* Built, and wrong. Its test passed, but it
   also passed with the safeguard taken out, because the gauge in it recovered at once. Working through
   a gauge that *stays* slow showed that the two questions earn two late answers in the next sample.
   And where one read just fits the timeout, two never do, so one failure would have lasted for ever.
3. *After a timeout, let one sample pass without asking* (chosen). It needs no extra time, and an
   answer now has to be two periods late to be mistaken. It costs one more epoch for each timeout.

The test now keeps the gauge slow. It fails if either the rest or the emptying is taken out.

**Not tried:** reading just before the tick, which would take the read out of Δ. It matters on a
9,600 baud line, where one read takes 28 ms of a 150 ms Δ.
