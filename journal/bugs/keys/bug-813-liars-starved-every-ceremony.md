# Bug 813: liars kept every ceremony from starting

**Found by** an independent test of the core.

**How it showed.** With 14 `patient` liars, honest gauges 400 mm apart and a Δ of 125 ms, a swap gave up after 180 s.

**Cause.** Since [bug 503](bug-503-ceremonies-that-did-not-give-way.md), every plan waited for the open epoch's permit, without a bound. The liars forced the overtime, so each permit came after the last leader's moment of its epoch.

**Fix.** That wait ends at half the period. Two thirds, as for bulk messages, would not do: where four rounds fill an epoch, the last third can be one faulty witness's turn in every epoch.

**Tests.** `b4_liars_that_put_every_permit_off_hold_up_no_swap`.

**Cost.** A plan can be proposed during an epoch that is already slow. The tests of pleading liars on shared processors still pass.
