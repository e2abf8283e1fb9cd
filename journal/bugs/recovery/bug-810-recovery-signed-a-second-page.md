# Bug 810: a recovery signed a second page, though stations showed the first

**Found by** a review of the documented limits.

**How it showed.** Two witnesses had a page signed, and were destroyed before the others heard of it. The recovered reach signed another page for the same epochs, with another scorecard.

**Cause.** The stations' answers to the survey had the page's record, and a record contains its entry. But the signer looked only at the witnesses' lists of entries, and so took the page for withheld.

**Fix.** A page's entry also counts if a record in the evidence contains it. No message changes.

**Tests.** `o12_a_recovery_keeps_a_lost_page_whose_record_a_station_shows`, which was expected to fail. If nobody shows the record, the bug stays.
