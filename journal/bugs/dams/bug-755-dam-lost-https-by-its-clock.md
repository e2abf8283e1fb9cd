# Bug 755: a dam with a wrong clock lost its `https` sources (open)

**Found by** a review of the documented limits.

**How it showed.** A dam whose clock was outside a certificate's dates got no reading from that source, though its clock need not be right.

**Cause.** The certificate was checked by the machine's clock.

**Tried, and undone.** A dam took a chain that was valid at any time, since it sends no secret and checks all that it gets by the reach's key. That worked, with a verifier of 92 lines.
But the holder of an expired certificate could then pose as the source to every dam, and withhold readings, where the released documents say that dates are checked. An operator who wants no such check can already list a `host:port` source.
The witnesses' time would not do, since it comes through those sources.

**Tests.** `test_a_certificate_outside_its_dates_is_refused` keeps the check.
