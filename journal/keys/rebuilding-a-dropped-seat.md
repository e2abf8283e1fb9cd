# Rebuilding a seat that a shrink has dropped

## The problem

A shrink below the old threshold needs leavers to deal. If they were destroyed between their last words and the new sharing, the key was lost (bug 1012), though the witnesses held the parts of every share.

## Options

| Option | Verdict |
|---|---|
| Wait longer before the enactment | No wait closes the window, since the dealing follows the enactment |
| Deal to the smaller size first, and enact afterwards | A sharing is named by its roster everywhere, and this one would have none. Not modelled |
| Leave a dropped share to a station that stays | That station knows two shares of one sharing. The model finds liars within both limits who then have the key |
| An heir that deals and has no seat | The size would stay as ordered. But peers, barring and the release of a station all go by rosters, and each would need a second path. Not modelled |
| Put the seat back as a vacancy, and rebuild that | Two rosters a seat, and the cap on vacancies refuses it for a deep shrink |
| **Put the seat back with its heir in it** | Taken. One roster a seat, and all rules of a rebuild apply as they are |

## The model

`crates/protocol/tests/reseat_model.rs` visits every order of losses, heirs and takeovers for every shrink from four to seven stations. It counts shares, and has no messages or timing.
With seats that come back, no state gives liars the key, and none loses it. The limit on liars must hold at each size on the way, since the reach may be dealt to at any of them. The signer is told so.

## Choices in the build

- It is a change of its own. A swap whose leaver has no seat must stay inapplicable, or a stale rebuild would grow a reach.
- Once the old sharing is erased the step is skipped, where another rebuild becomes an ordinary swap. The authority wanted the smaller size.
- The roster's hash of the bequest also covers the leaver. No other line of the roster says whose seat came back, so two steps for one heir could otherwise pass for each other.

## What is left

If the old stations and the newcomers of one resize number over 64, not every dropped seat fits back in, so the desk refuses such a resize ([bug 1829](../bugs/keys/bug-1829-a-dropped-seat-did-not-fit.md)). The scenes that lose stations during a resize have no second plan and no power cut.
