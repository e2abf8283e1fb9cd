# Bug 704: one reach's failed write ended a whole relay, or a witness that had left

**Found by** an independent test of the core.

**How it showed.** A write of one reach's outcomes failed, and the relay ended with every reach's streams and alerts. By reading, a departed witness whose first reach failed also kept the secrets of the others.

**Cause.** Bug 249's mistake: any error ended the process.

**Fix.** The write fails like a lost source, and is fetched again. The reach rests for 2 s and its files are then reopened, as at a start. The server steps back from that reach until 5 s pass without a failure. A departed witness erases and follows each reach by itself.

**Tests.** `a_relay_that_cannot_write_steps_back_and_fills_the_disk_that_it_gets_next`.

**Cost.** A relay on a full disk now stays up, unhealthy, where it used to exit.
