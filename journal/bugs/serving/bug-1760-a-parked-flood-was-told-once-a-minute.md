# Bug 1760: a flooding reach stayed parked while calm ones woke

**Found by** an independent test of the system at its limits, in one run without a script.

**How it showed.** The flood's first warning came 80 s late.

**Cause.** A station told the witnesses of its flood once in 12 epochs, whether or not the word arrived. An overloaded witness loses messages and connections, and forgets the words when it restarts. The simulator shows both ways to lose a minute. Whether either caused that run's delay is not known.

**Fix.** A station tells a witness again on each new connection. It tells one that keeps the reach parked again after 2, 4 and 8 epochs, and then every 12.

**Tests.** `l3_stations_soon_repeat_a_word_of_a_flood_that_is_lost_and_then_rarely` and `l3_a_witness_that_restarts_in_a_parked_flood_is_told_of_it_at_once`.

**Cost.** A flood that gets no place sends each witness two more packets from each station, once. An acknowledgement would cost half of that in every flood.
