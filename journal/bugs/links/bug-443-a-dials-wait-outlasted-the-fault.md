# Bug 443: stations stayed away for 32 s after a fault

**Found by** an independent test of the transport.

**How it showed.** After 90 s of failed handshakes, each reach missed 3 to 5 more epochs.

**Cause.** A put-off dial also put off the knocks, so a station could not learn that the crowd had gone.

**Fix.** The dial has a time of its own, and knocks go on.

**Tests.** `stations_whose_handshakes_failed_in_a_crowd_…` in `crates/transport/tests/congestion.rs`.

**Cost.** One knock of ten bytes every 0.7 periods while a dial waits.

**Left.** In 45 runs of that test, up to 12 of 600 stations were still away after two epochs, and none after three. The waits are drawn without a seed, so the test demands 99% after three.
