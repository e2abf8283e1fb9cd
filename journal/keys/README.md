# Keys, rosters and orders

[The journal's front page](../README.md) says how to read these entries.

## The decisions of 0.4.0

| Entry | About |
|---|---|
| [what-a-step-assumes](what-a-step-assumes.md) | A step is checked when it is enacted |
| [retiring-in-two-stages](retiring-in-two-stages.md) | Retiring old shares in two stages (not built) |
| [rebuilding-a-dropped-seat](rebuilding-a-dropped-seat.md) | Rebuilding a seat that a shrink has dropped |

## The decisions of 0.3.0

Read these first, since they replace many of the older rules below. [what-is-left](../testing/what-is-left.md) says which wrong answers they leave, and why.

| Entry | About |
|---|---|
| [rebuilding-a-reach](rebuilding-a-reach.md) | A reach keeps its key though its stations are destroyed |
| [signed-foundings-and-commitments](signed-foundings-and-commitments.md) | Founders sign their key, and dealers their commitments |
| [nonces-and-copies](nonces-and-copies.md) | Nonces on a machine that has been copied |
| [leavers-of-an-odd-reach](leavers-of-an-odd-reach.md) | A leaver of a reach of odd size must be running |
| [an-expiry-for-each-step](an-expiry-for-each-step.md) | A dead command's steps lapse by themselves |
| [one-word-for-one-step](one-word-for-one-step.md) | A witness's word speaks for one move or removal |
| [back-after-a-closing](back-after-a-closing.md) | A node that was away for a closing gets the last readings |
| [resizing](resizing.md) | A reach changes its size, and closes |

These entries record the trials of those decisions.

| Entry | About |
|---|---|
| [a-pleader-that-stalls](a-pleader-that-stalls.md) | The `plead` liar can stop after one sharing |
| [testing-rebuilds](testing-rebuilds.md) | The runbook for a rebuild, on real processes |
| [testing-resizes](testing-resizes.md) | The runbooks for resizing and closing, on real processes |

## The features around the agreement

| Entry | About |
|---|---|
| [trials-on-stolen-keys](trials-on-stolen-keys.md) | Trials at the wrong answers that had only been reasoned about. Many have since been [mended](../testing/what-is-left.md#what-was-mended-in-030) |

## Bytes, CPU and scale

| Entry | About | Now |
|---|---|---|
| [cryptography-review](cryptography-review.md) | A review of the new cryptography | Stands |
| [routine-key-work](routine-key-work.md) | Routine key work: fewer sharings, and cheaper ones | Stands |

## One change for each family of bugs

| Entry | About | Now |
|---|---|---|
| [orders-enacted-by-the-log](orders-enacted-by-the-log.md) | The authority proposes, and the log enacts | Stands |
| [orders-at-the-desk](orders-at-the-desk.md) | A day's orders in three commands | Stands, with [an expiry for each step](an-expiry-for-each-step.md) |
| [recovering-a-reach](recovering-a-reach.md) | `basin recover`, and the attacks on its design | Stands |
| [attacking-orders](attacking-orders.md) | What held, and four faults of a recovery beside a lying witness | Stands |

## The second design

| Entry | About | Now |
|---|---|---|
| [signing-rosters](signing-rosters.md) | The authority's only state is its file of rosters, and it signs only on proof | Stands |
| [witness-swaps](witness-swaps.md) | Why a witness's swap takes up to three periods | Stands |

## Gauges, disks, dams and residents

| Entry | About | Now |
|---|---|---|
| [nonce-torsion](nonce-torsion.md) | Nonce commitments are not tested for torsion | Went: they are now ([bug 46](../bugs/keys/bug-46-small-openings.md)) |
