# Bug 45: `export` writes gigabytes for a lying server, and `watch` stays with a cut-off relay

**Found by** the reviews of the last release.

**How it showed.** A server that claimed `first_epoch` 0 made `export` write 298 MB in 5 s. A false period does the same. `watch DIR` printed `unknown` for ever while the reach signed.

**Cause.** `export` wrote a line for every epoch that the server's claims implied. `watch` left a server only when it fell silent or forged.

**Fix.** `export` fails after 93,600 epochs in a row without a signed page or reading. Before `watch` passes on `unknown` or `missed`, it asks the other relays and the witnesses. If one has the reading, it shows that and leaves the server.

**Tests.** `test_a_relay_cannot_make_export_fill_the_disk` and `test_watch_shows_the_readings_though_one_relay_is_cut_off_or_lies` (`interop/test_commands.py`). Both were seen to fail without the fix.

**Cost.** `export` stops early, and fails, during an outage that has lasted over five days. `watch` shows an unsigned outcome up to half a period later.

**Left.** Nothing that is known.
