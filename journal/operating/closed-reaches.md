# Closed reaches

## The problem

Independent tests found nine bugs that each took only one closed reach. "Closed" had four meanings, and each part chose one or forgot the case.
Most had one root: a closed reach's last roster is frozen, so its witnesses, its authority and its wire format look like present ones for ever.

## One phase

`ReachPhase` has four values: open, closing, awaiting its last page, and closed. It is a function of `closed_from`, the time and the newest page, so servers, nodes and commands all compute it and nobody stores it.

| Option | Verdict |
|---|---|
| One enum that a node publishes, with starting, parked and leaving too | Not built. Those are states of a node, and a desk or a relay needs the phase when no node answers |
| Three values, with no wait for the last page | `recover`, `fleet` and the change of wire format each act differently during that wait |
| A fifth value for "closed, and never paged" | Nobody can do anything about it. Where the page itself matters, `Archive::is_final` asks for it |

The commands choose by two functions. `Register::open_among` gives the reaches to act on. `Register::current_among` gives those that name the present authority and witnesses.
"The open reaches, or else all" was the first idea for the second. It lets a stolen key pass again once the last reach closes, so the reach that closed last decides.

**A wrong guess.** `fleet` first asked only the closed reach's witnesses for its last page. The test that replaces all five at once then saw a false warning. It asks the relays too.

## Upgrading from wire format 12

The program of format 12 decides when to change, and it waits for an order in the closed reach.

| Option | Verdict |
|---|---|
| Stop, install and start | It works, and costs the epochs of the stop |
| A step in the manual, to set the charter aside | Whoever misses it stops the open reaches |
| Take the charter off the relays too | Not needed: a relay follows once three witnesses have changed. It would interrupt the history |
| The step, and the new program's `check` fails until it is taken | Chosen. The old program asks that `check`, and the order waits for its answer |

`check` asks the running witness as well as its files, because a witness keeps a reach whose charter has gone until it restarts.
With the released program, two reaches and two replaced witnesses, the order was held back until the step was taken. The open reach then lost 2 epochs of 1 s, and the closed reach's export was the same at each of its witnesses and at the relay.
