# Bug 757: reports were lost if every relay was away for over a day (partly open)

**Found by** the fix of bug 640, which left it open.

**How it showed.** The epochs before that day kept their readings, and had no reports.

**Cause.** A witness deleted reports by their age alone.

**Fix.** A relay copies what each witness lists from before the last day, syncs it, and says so. Only then does the witness delete it. Keeping a week at all times would take 52 GB at a witness of 200 reaches, and would only move the limit.
Some limit must stay, since a basin may have no relay, and a full disk stops the signing. It is 30 days, or 10 GB of free room. HTTP has no login, so a stranger's false receipt brings back the limit of one day. A witness could confirm a receipt by asking a relay that its configuration names. That was not built.

**Tests.** `reports_and_vouchers_outlast_the_absence_of_every_relay`, `reports_stay_for_a_day_and_then_until_they_are_copied_if_there_is_room`.

**Cost.** Two small requests an hour for each reach and witness. Without a relay, up to 1.1 GB for each reach at a witness.
