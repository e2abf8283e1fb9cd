# Bugs 2563 and 2564: a station without a seat did not give its record

**Found by** a review of the known issues, which listed a part of this. The simulator showed the rest.

**How it showed.** A station started in an outage and saved a crest. It was swapped out, or its reach closed, and its link came back. The crest was lost in 11 of these 16 scenes.

| Its clock stays | Swapped out | Closed, five witnesses up | Closed, three up |
|---|---|---|---|
| Right | Arrived | Arrived | Lost (2564) |
| 100 s slow | Arrived | Lost | Lost |
| An hour slow, or in 1970 | Lost | Lost | Lost |

**Cause of 2563.** Three steps went by the station's own clock. It began to hand over only when that clock showed the end of its seat. It believed the witnesses' time only beside an outcome of its own epoch, which a closed reach never gets. And the sending drops entries that are later than that clock.

**Cause of 2564.** A closed reach's member waited for four witnesses to answer its greeting. Nobody replaces a witness there, so two ordinary swaps in the open reaches left it waiting for good.

**Fix.** One function serves every station without a seat, and goes by the witnesses' time if they find the clock slow. A closed reach's last outcome stands for every later one. Three answers to the greeting are enough, of which one is honest. Shares and identities are still destroyed only by the station's own clock.

**Cost.** If three witnesses of a closed reach have clocks that are far ahead, they can misdate a record that a station began on a clock that nobody had borne out. That is beyond the fault limits.

**Left, with no cure.** With two witnesses left, an undated record is not sent. Take two runs. In the first, both are honest, and the station's clock is an hour slow. In the second, its clock is right, both lie by an hour, and the three honest ones are cut off. The station sees the same, and any date is false in one of them.

**Tests.** The two whose names end in `however_slow_its_clock_stays`, in `crates/adversary/tests/cut_off/leavers.rs`.
