# Bug 213: vouchers that named the datum broke earlier dams, and left reports unproved

**Found by** an independent test of the fix of bug 200.

**How it showed.** After the upgrade, a dam of the earlier release called every voucher of a calibrated reach forged.
And if no relay had seen a scale's voucher, none of that scale's reports could be checked.

**Cause.** The fix had added the scale and the datum to the voucher's signed text, and took a report's scale from there.

**Fix.** The voucher's text is as it was. It already signs the roster's hash, so servers send the roster's text with it, and a dam reads the datum there. Each report names its own scale.

**Tests.** `a_voucher_keeps_its_text_and_proves_the_datum_by_its_roster`, and `reports_can_be_checked_though_the_voucher_of_their_scale_is_lost`.

**Cost.** The answer with a voucher grows by the roster's text: about 4 KB for 30 stations, and 11 KB with tables and positions.
