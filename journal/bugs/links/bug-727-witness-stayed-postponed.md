# Bug 727: a witness that had shed an epoch went on holding back leaders' proposals

**Found by** an independent test of the protocol, on real processes.

**How it showed.** After a shed epoch, a later outage beside one dead witness stayed `unknown`.

**Cause.** If the next epoch's first turn might begin it, the driver counted the last as shed and never told the machine to resume. Since bug 560 a postponed machine holds back every leader's proposal.

**Fix.** The driver tells it to resume then too.

**Tests.** `l1_the_machine_resumes_when_the_epoch_after_a_shed_one_is_begun_at_once`.
