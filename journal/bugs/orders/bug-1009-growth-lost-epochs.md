# Bug 1009: a reach of real gauges lost epochs as it grew

**Found by** an independent test of field equipment.

**How it showed.** Three stations became nine, with gauges whose counter moved every 30 s. Six epochs were lost, with too few reports for a bracket.

**Cause.** A newcomer first read its gauge when it had its seat, and then waited for the counter to move. The resize waited only for connections.

**Fix.** A newcomer reads its gauge from its start. A resize waits for a level from each newcomer, and from enough stations of the next roster. A calibration that silences a station waits likewise.

**Tests.** `o15_a_resize_waits_until_the_next_roster_has_levels` and `o11_a_datum_waits_for_enough_gauges_and_holds_up_no_level_meanwhile`.

**Cost.** A newcomer with a broken gauge holds up its resize. A calibration that silences a station takes one more record.
