# Tests that went with the first design

No attack is lost with the code that it attacked. Each test that was deleted stands here beside its new form, or the reason that it has no target.

## Safeguards and fuzz targets

Each entry of the first design's `crates/adversary/safeguards.toml`, and where its attack is now. A new form is a name in that file.

| Old entry | New form, or why it has no target |
|---|---|
| `clamp` | `clamp`, `trim`, `soundness` |
| `tolerance-rule` | `tolerance-rule`, `reported-levels-only` |
| `last-slow-round` | `a8-last-round`, `a8-late-chains` |
| `witnesses` | `c2-second-guard`, `s1-permit`, `c1-one-prevote` |
| `sitting-out` | `c5-sitting-out`, `c5-monotonic-wait`, `c5-greeting`, `station-sits-out` |
| `saved-permit` | `s4-saved-permit`, `c2-saved-lock`: witnesses save, and stations no longer do |
| `finishing-hoarded` | `s4-keeping-at-it`, `s4-saved-permit` |
| `single-use-nonces` | `s3-single-use`, `s3-one-sharing` |
| `wait-to-vote` | `a5-wait`, `a5-two-headers`, `a4-two-headers` |
| `view-check` | `a3-wait`, `a4-objection`, `a5-objection`, `a7-noted-authors` |
| `certificate-by-5` | `a6-by-five-deltas` |
| `certificate-first` | `a8-certificate-first`, `a7-lock` |
| `equivocators-out` | `a8-convicted-authors` |
| `newest-term` | `a11-between-terms` |
| `parting-word` | `a6-hand-in`, `a7-hand-in`, `a10-permit` |
| `threshold` | `k3-threshold` |
| `erasure` | `k6-erasure`, `k1-old-keys` |
| `honest-voucher` | Nobody vouches for a dealing. A bad one is kept out by `k3-conviction` and `k4-time-to-complain` |
| `tellers-lock`, `no-late-stamp`, `last-poll-round` | There are no elections. Two rosters need the authority (`r1-authority`), and two sharings for a slot are stopped by `c4-lock`, `c2-no-late-lock` and `c4-second-proposal` |
| `fence-once-locked`, `fence-once-stamped`, `fence-before-bound`, `stations-fence` | There are no fences. Two sets of witnesses in one epoch: `r3-one-roster`, `r3-named-votes`, `c1-one-prevote`, `r2-station-waits` |
| `fence-once-skipped` | `r3-recent-roster`, `r4-former-witnesses` |
| `true-clearance`, `new-tellers-wait` | There are no handovers. A witness whose clock is ahead: `c2-present-round`, `r2-witness-waits` |
| `fenced-closing`, `closer-ahead`, `closers-named` | There are no closings: `missed` is settled like a level. `r3-named-votes`, `r3-recent-roster`, `c5-no-vote-on-an-outcome` |
| `trial`, `last-trial-round` | There are no trials. A hidden permit has left a quorum locked: `c2-two-phases`, `c2-saved-lock`, `c4-lock`, `c2-two-deltas` |
| `appeal-locks`, `appeal-precedent`, `appeal-waiver`, `appeal-late-lock`, `appeal-relay` | There are no appeals. In turn: `c2-two-phases`, `c4-lock`, `c1-no-missed-among-stations`, `c2-no-late-lock`, `c4-second-proposal` |
| `deputy-waits`, `late-echo` | There is no deputy. The second view has `a9-wait`, `a9-two-results` and `a7-lock` |

All 16 fuzz targets remain, behind one program in place of the 16 files of `fuzz/fuzz_targets`. These parts of them have gone:

| Old part | New form, or why it has no target |
|---|---|
| `values`: generations, permits, resolutions, ceremony values, notes, masks, scorecards, orders | The types are gone. What replaces them is decoded by `wire`, by `values` (proofs and amendments), and by live machines (orders) |
| `values`: the vault, and other saved values | A live machine's restart with one saved value changed |
| `json`: attestations and scorecards | Pages and proofs |
| `packets`: repair packets decoded alone | `packets` and `streams` send them to a live transport |
| `streams`: QUIC datagrams and two-way streams | The transport allows neither |
| `station`, `witness`: never stamping, nominating or seconding twice | Never reporting, deciding or prevoting twice |
| `station`, `witness`: steps of the clock backwards | The machine's time now stands still over a small step, and a large one is a restart |

Four inputs in `fuzz/regressions` were scripts for messages that no longer exist, so their bytes now mean nothing:

| Old input | New form, or why it has no target |
|---|---|
| `reach-late-successor-without-a-share` | A roster no longer waits for shares (S5): `s5-older-sharings` |
| `reach-second-chain-overtakes-first` | Ceremonies have no chains. The one broadcast left takes its items in any order: `a8-late-chains`, `a8-early-chains` |
| `reach-missed-at-one-and-permitted-at-two`, `reach-waived-and-permitted` | There are no waivers: `c1-no-missed-among-stations`, `c4-lock`, and `a_slot_is_settled_on_one_value_whatever_a_twin_and_the_network_do` |
