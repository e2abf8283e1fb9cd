# Bug 184: once no relay was current, the cache went back to the staler one, and a flood disappeared

**Found by** a tester of the clients and connectors, on real processes.

**How it showed.** The first relay was cut off before a flood, and the cache rightly served the second. Then three witnesses died.
`latest` went back eight epochs to a calm river, the feed became empty, and the page had no warning. The second relay was up and still had all three.

**Cause.** The cache's last try made no demand ([bug 79](bug-79-cut-off-relay.md)), so the first relay always took it.

**Fix** (`archive/src/http/deferring.rs`, `deploy/nginx/basin.conf`). A refusal says in `Basin-Holds` how new the relay's readings are. The last try repeats the number of the relay that refused last,
as `Basin-As-New-As`, and a relay that holds less refuses again. The one that gave the number always meets it. No clock is read. A relay that is down gives no number, so the other is served as before.

**Test.** `while_no_relay_is_current_the_one_with_the_newest_reading_answers` in `crates/relay/tests/relay/nginx.rs`.

**Cost.** One more request for such an answer. If the second relay dies between two tries, that one request gets 502. If the newer relay has not caught up since a start, `latest` and `roster` are its 503, and not the other's old reading.
A site must copy the configuration again. An older relay ignores the new header.

**Broken, and mended.** A tester of the fix gave one relay a reach more, which outweighed any staleness in the sum. Relays with different numbers of reaches now compare their newest readings (`a_reach_more_does_not_make_a_relay_the_newer`).

**Still open.** The feed and the overview come whole from one relay, so if each is the newer on some reach, one still answers for all, as in bug 79. No choice of a relay can mend that, and nginx cannot merge two answers.
A page that has shown the newer reading keeps it. Test, expected to fail: `no_reach_goes_back_though_each_relay_is_the_newer_on_one`.

**Limits.** While the newer relay is down, the cache has only what the other holds.
The newer relay may still be copying old history. It then says `unknown` of that in a range, a download or a resumed stream, as it does while it alone is current.

**Checked by somebody else.** Two older tests now give their relays one schedule, and demand what they did. All the older tests of the cache pass in their old form too.
