# Values that cannot be levels

**The problem.** On the released binaries a trace's -999999 was signed, a float in another byte order was reported as 0 mm, and a trace to which a logger
appended was never read again, so its old level was signed as fresh.

- **Codes for no data.** A range of plausible levels was rejected: a datum may be sea level, any `i32` may be signed, and -9999 would lie inside the range. So rows of nines
  give no report. A true level of exactly -9,999 mm costs that station its report. -32768 and the ends of an `i32` are still levels. A Modbus gauge has `valid` for its codes.
- **Floats.** To refuse denormals was not enough: 3.412 with its bytes reversed is 8.28e-7, a normal float. Anything under 0.01 mm but zero gives no report.
  A wrong order can still give a number inside `valid`, so `basin gauge` remains a step of commissioning.
- **Age.** A recording holds each level until its next row, for ever, so `max_age_s` cannot be the default. It has no gain to measure.
- **Growth.** The whole file is read again, off the protocol's thread. Reading only its tail would need a way to tell a file that grew from one that was replaced.
  The CSV library costs more than the splitting that it replaced: at most 15 ms for a day's rows against 4, and 540 ms for a million against 64, on a busy machine.
- **Modbus TCP** keeps its connection, so its questions are numbered apart. The library starts each connection at 0, so a question that a new connection leaves
  unanswered costs the next sample, as on a serial line. Without that, a gateway that is one answer behind gave an old level.
