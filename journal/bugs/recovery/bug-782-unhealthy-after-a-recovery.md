# Bug 782: after a recovery, new and restarted servers were unhealthy until the next page

**Found by** a campaign of faults.

**How it showed.** `/healthz` was 503 for up to 72 epochs at servers that gave every reading.

**Cause.** The outage's epochs counted as lacking until a page listed them as undecided.

**Fix.** A server gives those epochs up once it has seen six readings signed, while it asked all its peers for them. That holds only within 144 epochs of a recovery, and only for unpaged epochs among those 144. To pass over them at once would call a server healthy that has yet to fetch the last readings before the outage.

**Tests.** `test_a_new_witness_is_healthy_soon_after_a_recovery` and `after_a_recovery_a_server_gives_up_only_recent_epochs_and_only_after_six_readings`.

**Cost.** It still takes six epochs. After an outage of over 140 epochs it takes that outage's first pages too.
