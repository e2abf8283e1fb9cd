# The fixes of wrong levels, checked

An independent test read the fixes to the stations' clocks and records, the dam and the clients, and crossed them with other faults on real processes. It found bugs 1440 to 1443.

## What held

- The scenes that first showed slow radios, emptied witnesses, a blackout, a glitch, refused threads, a wide flood, the rate of rise, dead name servers and the stream's first outage.
- A station's record, when its clock goes back in an outage, by an hour or to the outage's start. Also when the stations restart while the witnesses are an hour ahead, when all witnesses are an hour behind, and when three are ten periods ahead.
- A dam's datum through an upgrade, a rollback after that, and an upgrade with a damaged voucher.
- A broker at `::1`, `[::1]` and `localhost`.
- A Python stream that opens while its relay is down, just after the founding, with and without a second source that is dead.

## The judges

None is less strict. The simulator's judge demands the exact range where it allowed 100 mm, and `promises/` has lost two excuses.

- The test that late stations hold up no epoch is now expected to fail, as the allowance is gone.
- `World::bear_out` and `a1_a_witness_that_answers_first_gets_no_second_report` now lie by one period, where they gave the highest possible time. That keeps the lie one that a station believes, but those scenes no longer send the highest time.

## Leads

- A station whose uplink takes over two periods can never rule out a slow clock, so by the code it sends no record until the link is quicker.
- A lookup needs a new thread, so by the code a program that can start none never learns a name's new address.
- A broker that comes up between two of the dam's four tries gets a lesser last will for that whole session.
- A step of `basin reports --step` without a first epoch gives the highest of its first 40 epochs that have reports, which may not be its crest.
