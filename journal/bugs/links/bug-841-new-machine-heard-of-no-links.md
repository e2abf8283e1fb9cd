# Bug 841: a reach that started again within its process never heard of its links (open)

**Found by** a review of the code.

**How it showed.** After a failed write, a witness built the reach's machine anew, and that got no `Connected` event for a station whose link had stayed up. A step back of the clock takes the same path.
A witness that has ever been moved counts those events, to tell that it is at its new address. By the code, it would then say that it does not vote, and withhold its word for orders, until it was restarted.

**Cause.** The links outlive the machine. The simulator ends them at every restart, so it could not show this.

**Tried, and undone.** The transport announced each link that was up to every new machine. An independent test showed that the machine dated them from that moment.
So after one failed sync, a witness at its old address passed for moved, a second move was enacted, and the reach stopped. The old bug only withholds a word, and its message names the restart that ends it.
A fix must carry each link's true age to the machine.

**Tests.** None.
