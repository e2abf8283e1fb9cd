# Bug 2182: an order holds a Python stream until the next page

**Found by** a review of the known issues.

**How it showed.** One source was dead, so the stream needed proof of each epoch without a reading. After an order or a new sharing it waited for the next page, for up to 72 epochs.

**Cause.** The client checked the witnesses' votes only under the newest voucher's roster, and took the reach's first epoch only from the record that starts the reach. A server gives its newest record.

**Fix.** The client follows the rosters' hashes back to the roster that a proof names, whose witnesses count only up to the next roster's date. It takes the first epoch from any settled record, since each has the key and that epoch. It parses no record, so where other bytes look the same it takes the earliest value, which can only make it wait.

**Test.** `test_no_order_holds_a_stream_until_the_next_page_while_a_source_is_down` in `interop/test_clients.py`.

**Left.** Only a page proves what a recovery has left undecided, so beside a dead source the stream still waits for that.
