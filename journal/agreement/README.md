# Agreeing on a level, and signing it

[The journal's front page](../README.md) says how to read these entries.

## The decisions of 0.4.0

| Entry | About |
|---|---|
| [deleting-the-allowance](deleting-the-allowance.md) | Deleting the allowance for lateness |
| [a-queue-or-a-slow-clock](a-queue-or-a-slow-clock.md) | A queue, or a slow clock |

## The decisions of 0.3.0

Read these first, since they replace many of the older rules below. [what-is-left](../testing/what-is-left.md) says which wrong answers they leave, and why.

| Entry | About |
|---|---|
| [five-witnesses](five-witnesses.md) | Five witnesses bear two liars, and what the fifth costs |
| [epochs-close-in-order](epochs-close-in-order.md) | An epoch that nobody can swear to is closed as undecided |
| [oaths-free-a-lock](oaths-free-a-lock.md) | A blackout's first epoch is missed though one witness had locked it |
| [allowance-for-lateness](allowance-for-lateness.md) | Stations pay for the waits that they cause |
| [range-after-the-allowance](range-after-the-allowance.md) | Two ways in which the allowance had weakened the range |
| [unanimous-permits](unanimous-permits.md) | Stations need not wait on a permit from every witness |
| [suspects-first](suspects-first.md) | Coordinators call suspected spoilers before the other signers |
| [leaving-a-view-out](leaving-a-view-out.md) | A lying witness cannot force a second turn of bids for good |
| [the-price-of-a-wait](the-price-of-a-wait.md) | A wait costs its fourth power |
| [the-floor-after-the-overtime](the-floor-after-the-overtime.md) | Why a steep flood cannot be 99.5% on time with this range |
| [attacking-the-votes](attacking-the-votes.md) | The unanimous permit, freed locks and parking, attacked together |

These entries record the trials of those decisions.

| Entry | About |
|---|---|
| [trials-on-five-witnesses](trials-on-five-witnesses.md) | Tries at a second reading, a false `missed`, a fork and a wrong order |
| [attacking-the-promises](attacking-the-promises.md) | Tries at a second reading and at hidden reports, behind the stations' silence |

## The features around the agreement

| Entry | About |
|---|---|
| [trials-on-the-agreement](trials-on-the-agreement.md) | Trials at the agreement's remaining faults |
| [waits-that-stay](waits-that-stay.md) | The waits that are left after a fault |

## The witnesses' agreement

| Entry | About | Now |
|---|---|---|
| [witnesses-choose](witnesses-choose.md) | The witnesses choose the level | Stands |
| [shares-as-votes](shares-as-votes.md) | A station's share is its vote | Stands |
| [on-time-among-liars](on-time-among-liars.md) | The race of the two agreements, and blame | Stands |
| [runs-after-the-agreement](runs-after-the-agreement.md) | The last checks, and a fault that CI found | Stands |

## One change for each family of bugs

| Entry | About | Now |
|---|---|---|
| [no-new-permit](no-new-permit.md) | No new permit while an old one is unsigned | Stands, as part of [epochs-close-in-order](epochs-close-in-order.md) |

## The second design

| Entry | About | Now |
|---|---|---|
| [second-design](second-design.md) | Why the first design was left, and the choices in building this one | Stands |
| [the-honest-end](the-honest-end.md) | Among few reports, the expected level is favoured | Went, but for ties ([bug 8](../bugs/agreement/bug-08-minority-of-lies.md)) |
| [dying-leaders](dying-leaders.md) | A leader that shows no signature is replaced | Went, with the terms: see [witnesses-choose](witnesses-choose.md) |
