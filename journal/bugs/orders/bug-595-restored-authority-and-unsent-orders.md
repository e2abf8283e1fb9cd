# Bug 595: a restored authority's orders did not kill unsent ones

**Found by** a trial of the runbooks.

**How it showed.** Lists 2 and 3 were signed after the backup, and never sent. The restored key signed list 2 again, and list 3 could still be sent after that.

**Cause.** The restored number was taken for the last.

**Fix.** A restore marks each number. The next list then skips 32 numbers beyond both the backup's and the reach's.

**Tests.** `a_restored_authority_signs_the_next_list_…`, which expected list 2 and now expects 34 and 35. It replaces an expected failure that copied the numbers back by hand, which nothing can notice.
