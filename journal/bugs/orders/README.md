# Bugs in rosters, orders and swaps

[The journal's front page](../../README.md) says how to read these entries.

| Bug | About | Now |
|--:|---|---|
| [13](bug-13-authority-key-lost.md) | The authority's key could be lost | Fixed |
| [24](bug-24-two-rosters-of-one-number.md) | The authority signed two rosters of one number | [Fixed](../../keys/orders-enacted-by-the-log.md) |
| [25](bug-25-tolerance-left-out.md) | A charter without `tolerance_mm` had no bound on the error | Fixed |
| [38](bug-38-lost-witnesses.md) | A node that knew only witnesses that had left | A [limit](../../../docs/known-issues.md) |
| [45](bug-45-killed-swap.md) | A killed `swap` could not be run again | Fixed |
| [70](bug-70-a-witness-that-never-answers.md) | `swap` seated a witness that never answered | Fixed |
| [71](bug-71-a-move-before-its-date.md) | A witness's move took effect before its date | Fixed |
| [73](bug-73-advice-that-loses-a-key.md) | The advice after a new authority destroyed the other reaches' key | Fixed |
| [92](bug-92-stale-order.md) | A stale order outranked a later erasure | Fixed |
| [93](bug-93-receipts-date.md) | Nobody signed a receipt's date | Fixed |
| [95](bug-95-witness-swap-in-the-dark.md) | A dead witness is not replaced while most stations are out | Fixed |
| [96](bug-96-overtaken-positions.md) | An old position undid a fresh one | Fixed |
| [128](bug-128-blank-pages-and-removals.md) | Blank pages held up a witness's removal | Fixed |
| [143](bug-143-move-without-a-look.md) | `move` stopped a healthy reach | Fixed |
| [154](bug-154-leaver-not-told.md) | A leaver was sent no more readings, and was not told so | Fixed |
| [164](bug-164-a-witness-that-no-peer-reaches.md) | `move` and `swap` counted a witness that no peer could reach, and the next change stopped the reach | [Fixed](../../keys/orders-enacted-by-the-log.md) |
| [167](bug-167-a-replaced-authority.md) | An authority's key that had been replaced could still order an erasure | [Fixed](../../keys/orders-enacted-by-the-log.md) |
| [168](bug-168-an-authority-that-nobody-holds.md) | A slip in `--new-authority` lost the authority for good | Fixed |
| [169](bug-169-leaver-without-witnesses.md) | A leaver that slept through the witnesses' swaps never found the new ones | Fixed |
| [177](bug-177-an-order-that-leaves-no-quorum.md) | An order moved or removed a witness that the reach could not do without | Fixed |
| [181](bug-181-move-in-some-reaches.md) | `move` gave a witness a new address in some reaches only | Fixed |
| [182](bug-182-move-left-a-station-stopped.md) | An interrupted `move` left its station stopped | Fixed |
| [299](bug-299-hidden-lock-on-an-enactment.md) | One lying witness had a lapsed order enacted, from a past date | See the entry |
| [380](bug-380-an-altered-charter-was-obeyed.md) | An altered charter was obeyed | See the entry |
| [381](bug-381-a-cancellation-that-cancelled-nothing.md) | A cancellation that cancelled nothing returned 0 | See the entry |
| [382](bug-382-an-erasure-that-never-happened.md) | "the erasure is settled", with nothing erased | See the entry |
| [383](bug-383-a-later-plan-cancelled-an-eviction.md) | A later plan cancelled an eviction without a word | See the entry |
| [384](bug-384-a-new-key-dropped-a-retire.md) | A new authority's key dropped its list's `retire` | See the entry |
| [385](bug-385-a-failed-command-stayed-live.md) | A command that had failed stayed live for days | See the entry |
| [386](bug-386-a-counter-order-was-called-done.md) | A row that took a step back was called done | See the entry |
| [387](bug-387-two-new-witnesses-in-one-list.md) | No list could bring in two witnesses | See the entry |
| [392](bug-392-advice-that-misled.md) | A huge tolerance passed, and a needless `retire` was advised | See the entry |
| [394](bug-394-a-witness-with-a-wrong-clock-counted.md) | A witness with a wrong clock counted as up, and was seated | See the entry |
| [395](bug-395-a-clock-that-was-once-wrong.md) | A newcomer whose clock was once wrong stopped the reach | See the entry |
| [396](bug-396-two-moves-stopped-the-reach.md) | A second witness was moved before the first had arrived | See the entry |
| [402](bug-402-taking-orders-back-had-gaps.md) | Taking orders back had gaps | See the entry |
| [403](bug-403-send-told-of-the-wrong-roster.md) | `order send` told of the wrong roster | See the entry |
| [405](bug-405-a-replaced-key-passed.md) | A replaced authority's key passed, and the new one was refused | See the entry |
| [461](bug-461-a-newcomer-missed-a-roster.md) | A newcomer that missed one roster was never seated | See the entry |
| [462](bug-462-old-holders-stopped-the-pages.md) | After many swaps beside a dead station, a restart of two witnesses stopped the pages | See the entry |
| [590](bug-590-removal-beside-unread-damage.md) | A witness was removed while the others had damage that they had not found | See the entry |
| [592](bug-592-move-without-a-working-quorum.md) | A witness was moved though the others were no working quorum | See the entry |
| [594](bug-594-killed-command-left-steps.md) | A killed command's steps stayed live beside earlier orders. The second process [went](../../keys/an-expiry-for-each-step.md) | See the entry |
| [595](bug-595-restored-authority-and-unsent-orders.md) | A restored authority's orders did not kill unsent ones | See the entry |
| [602](bug-602-list-of-swaps-half-done.md) | A list of swaps can be refused half-way (open) | See the entry |
| [606](bug-606-cancel-that-did-nothing.md) | A `cancel` that had cancelled nothing returned 0 | See the entry |
| [617](bug-617-waiting-move-blocked-a-replacement.md) | A waiting move blocked a dead witness's replacement | See the entry |
| [618](bug-618-timely-cancel-called-late.md) | A `cancel` that had worked was called too late | See the entry |
| [781](bug-781-move-beside-another-step.md) | A witness moved beside a wrong clock or a cut link, while another step waited. The rest is [fixed](../../keys/one-word-for-one-step.md) | See the entry |
| [784](bug-784-late-cancel-returned-0.md) | A `cancel` that came too late still returned 0 | See the entry |
| [1000](bug-1000-a-shrink-lost-the-key.md) | A shrink was enacted without enough shares, and the key was lost | See the entry |
| [1001](bug-1001-a-late-closing-took-back-readings.md) | A closing that was settled late took back signed readings | See the entry |
| [1002](bug-1002-tables-of-the-old-datum.md) | Tables of the old datum were enacted on the new one | See the entry |
| [1003](bug-1003-a-vacate-moved-tables-to-the-old-datum.md) | A `vacate` moved newcomers' tables to the old datum | See the entry |
| [1004](bug-1004-newcomers-of-a-cancelled-list.md) | The newcomers of a cancelled list never got shares | See the entry |
| [1005](bug-1005-a-cancelled-step-was-enacted.md) | A step that was called cancelled was enacted later | See the entry |
| [1006](bug-1006-a-half-done-rebuild-said-none.md) | A half-done rebuild said that no step was enacted | See the entry |
| [1007](bug-1007-no-last-page-after-a-recovery.md) | A closing soon after a recovery never got its last page | See the entry |
| [1008](bug-1008-a-first-datum-silenced-leavers.md) | A first datum silenced leavers before they were dropped | See the entry |
| [1009](bug-1009-growth-lost-epochs.md) | A reach of real gauges lost epochs as it grew | See the entry |
| [1046](bug-1046-closed-reach-blocks-move.md) | A closed reach blocked the move of a witness | See the entry |
| [1267](bug-1267-restored-authority-voids-too-little.md) | A restored authority does not void unsent orders in a reach that its backup lacks | See the entry |
| [1460](bug-1460-a-first-datum-beside-a-dead-leaver.md) | A first datum was refused beside the swap of a dead station | See the entry |
| [1461](bug-1461-tables-take-a-datum-that-waits.md) | Tables for the datum in force were given one that only waited | See the entry |
| [1462](bug-1462-a-waiting-datum-refuses-a-vacate.md) | A datum that waited had a `vacate` refused | See the entry |
| [1463](bug-1463-a-datum-waits-for-a-gauge-that-is-replaced.md) | A datum waited for a gauge that its own list replaced | See the entry |
| [1464](bug-1464-no-rebuild-on-a-new-datum.md) | A dark reach could not be rebuilt on a new datum | See the entry |
| [1621](bug-1621-a-datum-counts-a-swap-that-must-wait.md) | A datum counts a swap that another one holds up, and the reach goes dark | See the entry |
| [2062](bug-2062-a-closed-reachs-station-in-without.md) | After a closing, the same `--without` stops every change of witnesses | See the entry |
| [2123](bug-2123-a-datum-beside-a-rebuild-or-a-closing.md) | A datum beside a rebuild or a closing darkened a reach that signed | See the entry |
| [2262](bug-2262-a-datum-beside-a-running-heir-darkens-a-reach.md) | A datum beside a running heir still darkens a reach that signs | See the entry |
| [2641](bug-2641-a-closed-reach-that-is-set-aside-leaves-with-its-witness.md) | A witness that has set a closed reach aside is removed with its only history | See the entry |
| [2642](bug-2642-two-restarts-stop-a-dark-reachs-orders.md) | After two witnesses have restarted, a dark reach takes no order | Open |
| [2482](bug-2482-a-late-resize-stops-the-reach.md) | A resize that is settled late stops the reach | See the entry |
| [2580](bug-2580-a-datum-counts-on-an-heir-that-must-wait.md) | A datum counts on an heir whose rebuild must wait | See the entry |
