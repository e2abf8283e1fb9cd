# Bug 633: a warning was repeated whenever an epoch was lacking

**Found by** an independent check of a record of requests.

**How it showed.** An epoch that no relay could get made each of them write the standing warning again.

**Cause.** Another relay may have ended the warning in a lull that this one has not seen.

**Fix.** The relay asks its peers which warning stands there anyway. It repeats its own only if some peer names another, or does not answer. Without peers it cannot tell, and repeats it.

**Tests.** `an_epoch_that_is_lacking_repeats_no_warning_while_that_stands_at_every_peer`.
