# Bug 302: a forged branch could win a recovery's evidence

**Found by** reading the code.

**How it showed.** The keys of three former witnesses could replay a step, and settle a newer record on that branch. The signer picked it.

**Cause.** Branches were ranked by their records alone.

**Fix.** An erasure carries every station's confirmation, signed over the hash of its roster. If 16 stations still hold that sharing, only branches with that roster count. That needs no new field in a station's answer.

**Tests.** `o12_a_forged_branch_is_not_picked_though_its_record_is_newer`.
