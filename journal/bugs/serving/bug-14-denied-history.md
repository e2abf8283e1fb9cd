# Bug 14: caches keep `[]` or `unknown` for a year, and a server without the key says 404

**Found by** the reviews of the last release.

**How it showed.** A new relay answered a range of signed epochs with `[]`, marked immutable, and one epoch with 404. After one failed read it gave `unknown`, immutable. nginx kept both.

**Cause.** Without a key there seemed to be no epochs. The cache header was chosen from the index, which a failed read left alone.

**Fix.** A server that does not know the first epoch gives what it holds, and refuses the rest with 503, pages too. The header is chosen from what was read, and an answer that
caches may keep breaks off rather than say `unknown`. A bad sector becomes a gap, and is fetched again.

**Tests.** `interop/test_cached_answers.py`; `without_the_first_epoch_…` (`crates/relay/tests/relay/catching_up.rs`); `what_cannot_be_read_becomes_a_gap_…` (`crates/archive/tests/store.rs`).
`without_the_first_epoch_…` replaces `no_epoch_is_unknown_before_the_reach_has_a_key…`, which demanded the 404 and the `[]`.

**Cost.** Before the founding, a past epoch is 503 and not 404. A 503 for an epoch may hold `error` in place of an outcome. A range is read twice.

**Left.** `/v1/reaches` lists only the reaches whose key the server knows, as the contract says.
