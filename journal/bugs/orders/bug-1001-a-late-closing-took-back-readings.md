# Bug 1001: a closing that was settled late took back signed readings

**Found by** an independent test of keys and membership.

**How it showed.** The witnesses lost power between locking a closing and settling it. Readings went on past its date, and every server then answered 404 for 16 readings that a client held.

**Cause.** Only a calibration held epochs back while its record might be locked.

**Fix.** A closing has the same notice, from the earliest date that it could get. It holds back `missed` as well as levels, since a closed reach has no such epoch.

**Tests.** `o16_a_closing_that_is_settled_after_its_date_takes_back_no_outcome` and `o16_a_closing_that_lapses_holds_up_no_later_epoch`.

**Cost.** While a closing is due and the log can settle nothing, the epochs after the page's end have no outcome. If the closing then lapses, they are missed.
