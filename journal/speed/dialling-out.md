# Stations dial out, and an address means nothing

**The problem.** The first transport found a peer by the address of its packets, and let the lower key dial.
Behind carrier NAT a station has no address that lasts, and cannot be dialled. A witness must also hear callers
that it does not know yet (B1), which the first transport dropped unread.

**The choice.**

- *Seven bytes before every QUIC packet:* the reach, and a random number for the connection. A witness finds the
  reach and the sender's budget without decrypting anything, and the number outlives any change of address. QUIC
  still does the migration, and checks the new path. The price is that the packets are no longer plain QUIC.
- *One packet for four jobs.* A knock of ten bytes asks "do you know this connection, at this address?". A listener
  that does says nothing. So the same packet keeps a NAT's mapping, finds a restarted witness, finds a changed address
  and probes a dead witness, for 38 bytes on the wire. A QUIC ping with its acknowledgement takes about 120.
- *The answer carries a cookie and a range of versions.* The cookie proves the dialler's address before a handshake
  costs anything. The range lets both sides log a mismatch. TLS then picks the version, where nobody can tamper with it.
- *Strangers pay at a gate* of 8 buckets by network and 128 by socket, dealt anew every two seconds. It keeps nothing
  for each address, so no crowd can fill it. In a full pool, the oldest at the busiest address makes room.
- *Nothing is sent again on a new connection.* The first transport kept every unacknowledged message for that, with
  receipts of its own. The machine must survive loss anyway, and `Connected` tells it when to repeat.

On simulated links of 100 ms (`cargo test -p basin-transport dialling`), an idle station is back with a restarted witness
within 1.2 s, and gets a message that was sent to its old address within 1.5 s, or 0.5 s if it was talking.

**Wrong guesses.**

- Witnesses that dial each other at once keep both connections, which needs no tie-break. But after a partition one side
  had given up the connection that the other still sent by, and saw no reason to dial. Silence now ends both.
- A caller's packets paid by their source address. A caller could forge that, and empty every bucket. They pay by the
  address that the cookie proved.

**What is left.** Somebody with many real addresses can keep all 8 buckets nearly empty. Live connections do not
notice, but a station that must dial then gets in only by luck and by trying again. Somebody on a connection's path can end it
with a forged answer, as it could by dropping packets.
