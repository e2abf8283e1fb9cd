# Sealed datagrams beside QUIC

**The problem.** A healthy station's radio carried 8.8 KB an epoch on `cellular`. Every urgent message went on one QUIC stream, so every one was acknowledged and repaired,
and knocks added 20 packets. The target is 5.5 KB, and then 3.8.

**The floor.** A station must send each of four witnesses a report and an echo, and hear a proposal and a signature. Half the stations also get a call and give a share.
That is about 12 packets. IPv4, UDP and a tag take 44 bytes of each, so 530 bytes surround the content at the least, before any protection against loss.

## The options

Each is one run of `scripts/bench --reaches 1 --relays 1 --links cellular --warm-up 3 --epochs 12`, with the same messages. For the last two, reports were `Resent`, echoes `Repaired`, and positions, leftovers and news `Once`.
The machine was crowded, so the times are rough, and slow epochs made the witnesses repeat themselves. On a quiet machine the first row is 8.8 KB.

| | Station bytes | Station ms | Witness ms |
|---|--:|--:|--:|
| One stream, all repaired, knocks | 11,493 | 15.5 | 67 |
| QUIC's datagrams for what is not resent, no knocks | 9,500 | 15.2 | 61 |
| Sealed datagrams (chosen) | 8,855 | 12.4 | 47 |

The loser is the commit "Try QUIC's datagrams for the lanes that are not resent". QUIC acknowledges its datagrams too, `quinn` holds an acknowledgement for one round trip at most,
and it does not say which datagrams arrived. So whatever must be resent stayed on the stream, where one loss holds up the rest.

The winner's price is about 1,000 lines more, unit tests included. Gone are QUIC's migration with its budget of moves, the wait for a reply that carried stream credit, and the grid on which a reach's stations knocked.
A new port now costs under 300 bytes a witness, where QUIC's probes of a path are padded to 1,200 each.

Three things were weighed and not built.

- *One QUIC endpoint for all of a reach's connections.* QUIC now carries nothing in a healthy epoch, and its endpoints took under 1% of a flooded witness's time.
  A shared one needs connection ids of several bytes, beside the envelope's. With an endpoint for each connection they are empty.
- *Reports that nobody acknowledges* would save 230 bytes. But among 14 silent liars a witness needs all 16 (A5), and at 1% loss it would lack one in 15% of the epochs.
- *Echoes without a copy* would save 300. An echo would then be late once in 100 times and not in 10,000, and Unique among lying witnesses rests on it (A6).

## Where it stands

The commit "Measure with bursts of loss, a NAT that remaps, and restarts" against "Read a flooded reach's socket every 10 ms, not at each packet", alternately, three runs each on a quiet machine, without LTO.
The later one also has the smaller messages, the new signing and the pool of threads, so these are the gains of all together.

| Healthy, `cellular`, 7 epochs without a page | Before | After |
|---|--:|--:|
| Station bytes | 8,740 to 8,788 | 3,881 to 3,985 |
| Station ms | 8.2 to 8.8 | 3.8 to 4.0 |
| Witness ms | 36 to 40 | 19 to 21 |

One run of 72 epochs, on two cores that two other basins shared, took 4,826 bytes. One of 12 epochs with seven witnesses took 6,289 there.

## Did it cost epochs?

All of these are on `field`, among 14 `patient` liars.

| Late epochs | Before | After |
|---|--:|--:|
| Simulated, `--burst-loss 30` | 3 of 13,200 | 3 of 13,200 |
| Simulated, `--burst-loss 10 --restart-epochs 5` | 3 of 13,200 | 3 of 13,200 |
| Real, `--burst-loss 30` | 1 of 100 | 0 of 100 |
| Real, `--nat --remap-ms 120000 --restart-epochs 5` | 2 of 96 | 1 of 100 |

The simulated p99 stayed within 10 ms. With bursts of 30% the median rose by 45 ms. The real runs are single, on a crowded machine, and show only that nothing is badly wrong. The simulator has no NAT.
The old run behind the NAT lost its last four epochs too. Packets then vanished before the proxy in all four basins that I was running, old and new, and I did not find out why.

The simulator now takes its rows, its timers for resending and its knocks from the transport. It loses a message whose lane is not resent.
Its judge is unchanged, but its observer excuses nobody for the first loss on a lane without repairs: the sender chose that risk.

## Wrong guesses

- **Reports can stand in for every knock.** Behind the NAT that remaps, 3 of 100 epochs were then late. A station whose port changes after its echo cannot be called, and has no reason to send.
  So a station knocks every 600 ms while it lacks the signature. A healthy epoch never pauses so long.
- **Fewer bytes make a flood cheaper.** They did not: see [cheaper floods](cheaper-floods.md).

## Tests that changed

The tests of lockout, reflection and unacknowledged packets are untouched.

| Test | Change |
|---|---|
| `a_healthy_epoch_on_cellular_links_is_on_time_and_within_16_kb` | Replaced by `a_signers_epoch_…`, which plays today's messages on their lanes, within 5,810 bytes. The same share of the repaired messages may be late; unrepaired ones need only arrive |
| `after_a_restart_an_idle_link_is_back_in_about_a_second` | Now `…_within_two_epochs`: 6.2 s for a station that sends nothing, where it was 1.2. A new test has a report arrive within 320 ms |
| `a_partition_of_any_length_heals_at_once`, `a_station_whose_address_changes_…` | The station now awaits a signature. The first has the same limits, and the second 200 and 900 ms, for 500 and 1,500 |
| `an_urgent_burst_survives_…` | 5,000 bytes take 8 packets, not 12. A burst of 8,000 was added |
| `on_a_clean_lan_…` | Allows no knock |
| Two filters in `swap_times.rs` and `overload.rs` | Say "not `Bulk`" where they said `Urgent` |

## The construction, for a reviewer

[The manual](../../docs/transport.md#sealed-datagrams) gives it step by step. It has no new primitive: `ring` has the cipher, and `rustls` the exporter. I cite the standards from memory, so a reviewer should check the sections.

| Part | Published basis |
|---|---|
| Keys for another protocol from a TLS session, one for each direction | RFC 8446, 7.5; DTLS-SRTP, RFC 5764, 4.2 |
| The nonce is an IV XOR a counter | RFC 8446, 5.3 |
| Only the counter's low bits are sent | RFC 9147, 4.2.2; RFC 9000, A.3 |
| A sliding window that moves only for a genuine packet | RFC 9147, 4.5.1; RFC 4303, 3.4.3 |
| The three together, on a channel that loses and reorders | Fischlin, Günther and Janson, "Robust Channels", 2020 |
| An address is proved by a token that was sent there | RFC 9000, 8.2 |

It leaves DTLS in four places.

- *The packet number is not masked.* That hides nothing here, since the connection's number is in the clear.
- *There is no associated data.* The key belongs to one connection and direction, the TLS handshake has bound the reach, and the number is in the nonce.
- *There is no key update.* ChaCha20-Poly1305 has no limit on packets that a link could reach, as AES-GCM has. The limit on forgeries is 2^36, for an advantage of 2^-57.
  A peer's budget admits 2,000 packets a second, so that is a year of flooding one connection.
- *A packet is sent again unchanged,* not under a new number. The window then drops duplicates, and the repair can work on ciphertext.

A unit test compares a sealed packet with OpenSSL's bytes. Others flip every bit, replay across the wrap of the low bits, reflect a packet to its sender, and move it to another connection.
