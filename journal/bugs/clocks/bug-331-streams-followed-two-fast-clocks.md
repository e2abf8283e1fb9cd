# Bug 331: streams ran into the future beside two fast clocks

**Found by** an independent check of a record of requests.

**How it showed.** With two of four witnesses 600 s ahead, a relay streamed about 600 future epochs as `unknown`.

**Cause.** A round ended at its third answer, and two fast clocks are the median of three.

**Fix.** While the median is over 750 ms above the slowest answer, the round waits one try for the other witnesses. Of four answers it takes the second slowest. Three fast clocks, or two beside a dead witness, still move the time.

**Tests.** `p3_two_fast_clocks_of_four_move_no_servers_time_though_they_answer_first`.

**Cost.** Beside one slow clock and one dead witness, each round takes 500 ms.
