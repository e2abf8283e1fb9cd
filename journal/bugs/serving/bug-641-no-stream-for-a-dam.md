# Bug 641: a dam got no stream once the public had taken them all

**Found by** a review of the documented limits.

**How it showed.** If each address held one stream, none gave way. The cache refused all streams after 256.

**Cause.** A dam was known only by its address.

**Fix.** Dams and relays ask for reports with their streams. A sixteenth of the places is reserved for such streams, of which one address gets a thirty-second. Others give way to them. The cache keeps 32 streams for them.
A crowd that poses as dams can still fill those places. Telling it apart would take a login, which HTTP here does not have.

**Tests.** `a_dam_gets_its_streams_though_the_public_has_taken_all`, `streams_leave_a_worker_enough_connections_for_the_page`.
