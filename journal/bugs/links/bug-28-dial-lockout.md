# Bug 28: liars or strangers keep honest stations from reconnecting

**Found by** the reviews of the last release.

**How it showed.** Fourteen liars dialled the witnesses without pause. An honest station that restarted was not back in 90 s, and the reach signed nothing.

**Cause.** A member's handshake was paid from the one budget that all strangers share, and a dial of 20 bytes was charged as a whole handshake.

**Fix.** A member sends a keyed hash of the cookie in the cookie's place. The key is a Diffie-Hellman of the two identities. Such a dial is paid from that member's own budget, and has its own seat.
A listener that does not know the caller yet answers with the cookie again, and the plain dial that follows costs the caller nothing more.

**Test.** `crates/transport/tests/lockout.rs`.

**Cost.** One round trip more for a caller that is not a member yet. The identity key has one more use.

**What is left.** A newcomer that no roster names yet still shares the strangers' budget. Somebody who both overhears a member's dial and can forge its address can spend that member's budget; such a one can as well fill its link.
