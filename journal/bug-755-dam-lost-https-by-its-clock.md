# Bug 755: a dam with a wrong clock lost its `https` sources

**Found by** a review of the documented limits.

**How it showed.** A dam whose clock was outside a certificate's dates got no reading from that source, though its clock need not be right.

**Cause.** The certificate was checked by the machine's clock.

**Fix.** A dam takes a chain that is valid for the name at any time. It sends no secret, and checks all that it gets by the reach's key. The witnesses' time would not do, since it comes through those sources. Other clients still go by their clocks.

**Tests.** `test_a_dam_keeps_a_source_whose_certificate_does_not_fit_its_clock`.

**Cost.** Whoever has the key of an expired certificate can pose as that source to a dam, and withhold readings.
