# Bug 641: a dam got no stream once the public had taken them all

**Found by** a review of the documented limits.

**How it showed.** If each address held one stream, none gave way. The cache refused all streams after 256.

**Cause.** A dam was known only by its address.

**Fix.** Dams and relays ask for reports with their streams. A sixteenth of the places is reserved for such streams, of which one address gets a thirty-second. Others give way to them. The cache keeps 32 streams for them.
A crowd that poses as dams can still fill those places. Telling it apart would take a login, which HTTP here does not have.

No rule without such knowledge can work. Take a crowd with one address more than there are places, each of which asks just as a dam does. The server refuses one of them, and sees the same in the run in which that one is the dam. That holds for the challenges that a cache keeps open too.
A list of the dams' addresses would be that knowledge. It was not built: behind a cache the relay sees no client's address, and a firewall in front of a relay that only dams use does the same with no new setting.

**Tests.** `a_dam_gets_its_streams_though_the_public_has_taken_all`, `streams_leave_a_worker_enough_connections_for_the_page`.
