# The wrong answers that stay, and why

`docs/guarantees.md` used to say that no rule removes any of its limits. That was false: bugs 290 to 303 mend many. These are the rest.
A test of each demands the right behaviour and is expected to fail, unless its entry says that it has none. Most arguments show two runs that honest nodes cannot tell apart, of which one is owed a reading.

## These are forced, or mending them breaks another promise

[A second reading](limits-checked.md) found that several hold only in part. The steep flood, the snapshots' false `missed` and not asking the relays are choices. The order is forced only while two stations are silent.

**As many lies as honest reports** ([bug 59](../bugs/agreement/bug-59-as-many-lies-as-truths.md)). Waiting helps only with stations that come before the time to sign is gone ([bug 296](../bugs/agreement/bug-296-two-slow-radios.md)).

**`ordeal-mixed` is that case.** With seed 9107, four readings were out of range, all within the tolerance. All four fell in the fifth swap's partition, which lasts 29 s, splits the honest stations in halves, and leaves the liars in touch with both.
The side with a quorum of witnesses holds 14 lies and 8 honest reports. The same 22 reports could be 16 honest ones and 6 lies, beside 8 silent liars, and then a reading is owed.
Nor can the rule take the smaller camp, which may be 8 liars beside 8 dead stations. So that one demand of the scenario is expected to fail, and every other must still pass. It depends on the liars' draw, and the audit does not excuse it, so the scenario can fail.

**Silent liars in a steep flood.** Sixteen reports may all be honest, or only the lowest two, or only the highest two. If those pairs are over twice the tolerance apart, no level is near both.
Between once and twice a level in the middle would do, but it would not be the median, and so could be wrong where honest reports outnumber the lies. That miss is a choice.

**Order, for an epoch that stays open.** Liars may hold its signature, or there may be none. If the honest ever go on, the liars publish it afterwards. If they never do, the reach is dead. Only the length of the wait is a choice.
An outage or a restart [no longer ends that wait](../bugs/agreement/bug-501-an-outage-used-up-the-wait.md).

**Two readings, beside two lying witnesses.** A, B and C must sign while D is dead, and A, B and D while C is. If A and B lie and the honest are cut apart, both happen at once.

**Stations that slept through the swaps, and hear only the thief.** They hear three witnesses that they know, as after a blackout with one dead, when they must sign. They can also take a false `missed`.
They [ask their relays first](../bugs/keys/bug-533-station-trusted-former-witnesses-first.md), so the thief must cut those off too.

**Disk images.** A restore from copied files [is seen](../disks/seeing-a-restore.md), but one from an image is not. Two witnesses restart while a third is silent. They may have lost nothing, or have been put back from before a record or a permit that only the third holds.
A false `missed` also needs every signer that answers to lie or to be a snapshot. Each node that is heard is then in the very state of one that has come back from a blackout, after which outcomes are owed within 30 s, beside one silent witness and 14 silent stations.
To say `missed` only on every witness's word would mend the snapshots and two liars' false `missed`. But one dead witness would then leave every miss `unknown` until its page, and the page could be false in the same way. To demand that word only for epochs from before a restart breaks the 30 s.

**A false page that is settled** may have been signed, so no other can take its place without the operator's word that a recovery carries.

**A dam that was paused with all its clocks** is in the state of one whose sources are silent for a second, and that one owes its level.
Asking the witnesses at each poll would tell them apart. But no level would then be good while no witness answers, and each poll would wait for a round trip.

## These could be mended, at a price that was not paid

**A short stall of the only honest witness** gives two readings: 0.4 s is enough on real processes. A wait for its answer [was tried](../agreement/trials-on-the-agreement.md). It narrows the liars' choice of moments, and lets one witness slow every epoch.

**A refusal under former witnesses' keys ends C6's wait** after [two epochs](../bugs/agreement/bug-502-a-retired-rival-ended-the-wait.md), so their thief can put a later one out of order. A station that they have misled refuses that epoch for good, so the wait must end some time.

**Three lying witnesses leave reports out.** Agreement among the stations mends it, and was measured at 84 late epochs in 8,000, against 2.
To have the honest witness show the stations what was left out [was tried](../agreement/trials-on-the-agreement.md), and let one lying witness make every epoch late.

**A dam that starts and hears only a thief of former witnesses' keys** takes an old level for good. The group key could sign the dam's nonce once at each start. That is a new kind of signing, which anybody could ask for, and was not built.
A dam that demanded it would also show no level of a reach that has not been upgraded, and one that did not would take the thief for such a reach.
To distrust the witnesses whenever the dam's own clock is ahead would break the promise that its clock need not be right.

**A stolen key of the authority, and two former witnesses' keys,** make a recovery for a node that has missed the change of key. The node could demand countersigners from its own newest roster.
But a true recovery from a fork may lack those, and the node would then stay on the dead branch for good. It was not built.

**Three lying witnesses make up shares** for a sharing that never signs. Signed excerpts would stop that, but those three can stop every new sharing anyway, and the older one stays.

**An old voucher** makes a false `bound_mm` verify, if over 14 keys of its roster are stolen. A reading's signed text names no roster and must not change, so it would take a new signed statement of when each roster ended.
A page's scorecard does list the stations' keys. But it comes six minutes after a dam needs the bound, and the files of reports that users hold have no pages.

**A fork that is never recovered** can leave a key on a disk that opens an erased sharing, since a station erases only by its own branch. **A forged branch** still counts in a recovery's evidence if it forks after the last erasure that all stations confirmed.
To judge the branches by an erasure with only 16 confirmations would close more of that. But 14 of those may be lies, so in a true fork liars could then pick the branch whose sharing they can hold back.

**A lost page.** If no survivor gets a page's entry from the stations, a recovery makes that page anew, and its scorecard can differ. Stations could put the entry in their answer to the survey, which changes that message.

**A founding witness that is reinstalled** without its pinned key, in a reach's first six minutes, passes for a late founder if the newest record lacks its vote. Its peers could say that they have met it, which takes a new message.

**Two keys at a founding.** Two lying witnesses settle two results while the honest two are apart. A station could wait for 23 founders' signatures on the result, since two such sets share an honest station.
Eight silent founders would then stop a founding that the authority may order without 14.

The remedies in this section from the dam's onwards were only weighed here. [Later trials](../keys/trials-on-stolen-keys.md) built them or others, and three worked. [The index](what-is-left.md) has what is left.
