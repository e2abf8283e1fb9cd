# Bug 1974: a parked station's crest waited five minutes

**Found by** an independent reading of the changed tests.

**How it showed.** A crest between two turns reached the witnesses after about seven minutes, where it had come in the next turn. Until then only the station held it.

**Cause.** To make turns cheaper, every record waited until it was five minutes old.

**Fix.** A record goes in the next turn if the station's gauge is in flood, or if its levels span 150 mm.

**Test.** `l2_a_parked_station_keeps_its_crest_and_sends_it_in_its_turn`.
