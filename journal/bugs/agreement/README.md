# Bugs in agreement, signing and pages

[The journal's front page](../../README.md) says how to read these entries.

| Bug | About | Now |
|--:|---|---|
| [6](bug-06-terms-out-of-step.md) | Nodes in different terms | Fixed |
| [7](bug-07-late-reports.md) | A short stall gave a wrong reading | Fixed |
| [8](bug-08-minority-of-lies.md) | Eight stuck gauges outvoted 14 honest ones | Fixed |
| [9](bug-09-no-witnesses.md) | A reach without witnesses signs two readings | Fixed |
| [32](bug-32-split-scores.md) | Two lying stations stopped the pages | Fixed |
| [34](bug-34-undecided-epochs.md) | A dead witness and a lying one stopped the pages for good | Fixed |
| [51](bug-51-first-epochs.md) | A new reach's first epochs | A [limit](../../../docs/known-issues.md) |
| [52](bug-52-worst-liars-on-stalling-radios.md) | The worst liars cost epochs on radios that stall | [Open](../../../docs/known-issues.md#bugs-within-the-fault-limits) |
| [55](bug-55-order-of-publishing.md) | A reading is first published after the next one, and `unknown` is said of epochs before the first | [Fixed](../../agreement/epochs-close-in-order.md) |
| [59](bug-59-as-many-lies-as-truths.md) | As many lies as honest reports | A [limit](../../../docs/known-issues.md); dams [go by the bracket](../../dams/dams-act-on-the-bracket.md) |
| [60](bug-60-steep-floods.md) | Silent liars block a very steep flood | A [limit](../../../docs/known-issues.md); dams [go by the bracket](../../dams/dams-act-on-the-bracket.md) |
| [63](bug-63-two-witnesses.md) | Two of four witnesses | [Fixed](../../agreement/five-witnesses.md) by a fifth witness; the rest is a [limit](../../../docs/known-issues.md) |
| [64](bug-64-late-signers.md) | No signer saved a reading that was signed late | Fixed |
| [67](bug-67-median-moved-onto-a-lie.md) | The honest median was moved onto a lie | Fixed |
| [68](bug-68-wait-cut-short.md) | The wait for late reports could be cut short | [Open](../../../docs/known-issues.md#bugs-within-the-fault-limits) |
| [97](bug-97-stale-attempts.md) | A witness that woke late went through every attempt that it had missed | Fixed |
| [98](bug-98-overdue-overflow.md) | A record with a first epoch near the end of time crashed a station | Fixed |
| [100](bug-100-page-without-proofs.md) | A settled page whose proofs of `missed` were lost stopped the pages | Fixed |
| [102](bug-102-cut-off-permit.md) | An epoch was called `missed`, and then signed by a permit that was cut off | Fixed |
| [147](bug-147-piled-permits.md) | Permits piled up, were fetched again and again, and drained slowly | [Fixed](../../agreement/no-new-permit.md) |
| [148](bug-148-overdue-forgotten.md) | A station that had restarted refused a page with an undecided epoch | Fixed |
| [151](bug-151-gap-under-an-unsigned-page.md) | A gap under an unsigned page took a minute to fill | Fixed |
| [152](bug-152-unsettled-after-a-storm.md) | Five epochs stayed `unknown` after a storm | [Fixed](../../disks/a-witness-that-has-forgotten-abstains.md) |
| [153](bug-153-nonce-pushed-out.md) | A pile of permits pushed out the open epoch's nonce | Fixed |
| [173](bug-173-missed-outlasts-its-signers-return.md) | A false `missed` stayed though its signers were back | [Fixed](../../disks/a-witness-that-has-forgotten-abstains.md) |
| [183](bug-183-open-epoch-without-its-stations.md) | An open epoch stays `unknown` for good once its stations are swapped and witnesses restart | A [limit](../../../docs/known-issues.md) |
| [292](bug-292-wait-ends-with-mail-unread.md) | A station's wait could end with the warning unread | See the entry |
| [293](bug-293-turns-overflow.md) | A permit for the last possible epoch crashed a witness | See the entry |
| [294](bug-294-second-encoding-of-an-amendment.md) | An amendment had a second encoding | See the entry |
| [295](bug-295-readings-out-of-order.md) | Lost precommits put readings out of order. Its rule [went](../../agreement/epochs-close-in-order.md) | See the entry |
| [296](bug-296-two-slow-radios.md) | Two slow radios let 14 liars move a level | See the entry |
| [297](bug-297-flagged-gauges-help-lies.md) | Flagged gauges pushed the median onto a lie | See the entry |
| [500](bug-500-flagged-gauges-let-liars-block.md) | The fix of bug 297 let 14 liars block a reach | See the entry |
| [501](bug-501-an-outage-used-up-the-wait.md) | An outage or a restart put readings out of order. Its rule [went](../../agreement/epochs-close-in-order.md) | See the entry |
| [502](bug-502-a-retired-rival-ended-the-wait.md) | Former witnesses' keys put a late epoch out of order. Its rule [went](../../agreement/epochs-close-in-order.md) | See the entry |
| [504](bug-504-ways-round-the-overtime.md) | Three ways round the wait for slow radios | See the entry |
| [563](bug-563-restarts-in-the-dark.md) | Witnesses that restarted in the dark marked no epoch missed (partly open) | See the entry |
| [565](bug-565-pages-crawled-after-a-blackout.md) | Each undecided page of a blackout waited by itself | See the entry |
| [603](bug-603-undecided-pages-cost-for-ever.md) | A long outage's undecided pages loaded every node, and stalled the pages | See the entry |
| [706](bug-706-restored-reading-never-spread.md) | A restored reading under an undecided page never spread | See the entry |
| [814](bug-814-emptied-witnesses-broke-the-order.md) | Emptied witnesses published readings out of order. Its rule [went](../../agreement/epochs-close-in-order.md) | See the entry |
| [1160](bug-1160-slow-radios-let-liars-set-the-level.md) | Beside three slow radios, liars set every reading | See the entry |
| [1161](bug-1161-emptied-witnesses-signed-out-of-order.md) | Emptied witnesses signed out of order | See the entry |
| [1720](bug-1720-a-wait-doubled-the-packets.md) | A wait for reports doubled a witness's packets | See the entry |
