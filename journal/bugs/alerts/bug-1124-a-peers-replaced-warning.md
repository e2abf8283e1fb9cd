# Bug 1124: a peer's warning outlasted the all clear

**Found by** an independent test of clients' records against the promises.

**How it showed.** The settings were changed twice in one flood. A consumer took the second relay's warning between the changes, and the first relay's all clear did not name it.

**Cause.** A relay ended only those of a peer's messages that had its own present settings.

**Fix.** A peer says which of its messages it has itself ended, and a relay ends those too once its own stage differs.

**Tests.** `the_all_clear_ends_what_a_peer_gave_by_earlier_settings_and_has_itself_replaced`.

**Cost.** One more field in the answer for peers.
