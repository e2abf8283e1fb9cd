# Bug 169: a leaver that slept through the witnesses' swaps never found the new ones

**Found by** the promise check, on real processes.

**How it showed.** A station that had left was paused, or off, while all four witnesses were replaced. It then said `unknown` of every later reading, for good, though both its relays answered.

**Cause.** A leaver asked only the witnesses that it knew. The search of [bug 38](bug-38-lost-witnesses.md) ends when a station departs.

**Fix.** While it lacks an outcome that is due, it asks its relays for later rosters, once a period (`relay/src/leaver.rs`).

**Test.** `a_leaver_whose_witnesses_are_all_gone_gets_the_rosters_from_its_relays`. The checker's two cases pass.

**Cost.** That question, to each relay. A leaver without relays, as a witness is, still needs the newest `.rosters` file and a restart.
