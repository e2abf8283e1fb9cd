# Bug 1858: a station never left a UDP port that its carrier had lost

**Found by** an independent test of field conditions.

**How it showed.** A NAT dropped all answers to the station's port. It was still out after 200 s, and a restart mended that in 4 s.

**Cause.** The socket kept its first port for the life of the process.

**Fix.** After a minute without a connection or any packet, the station disconnects its socket, and Linux gives the next packet a new port. A new socket would have had to be handed to all that wait on the old one. A port that `peer` names stays.

**Test.** `only_a_long_silence_changes_the_port_and_the_new_one_gets_answers`.
