# Bug 2804: a far dam does not stop on another reach's key

**Found by** an independent test of the fix of [bug 2631](bug-2631-a-hung-relay-delays-a-dams-start.md). The earlier dam has it too.

**How it showed.** `key_file` holds another reach's key. At a round trip of 50 ms the dam stops and names that reach. At 600 or 700 ms it runs on, and warns that the voucher is forged or the key is wrong. That breaks N37.

**Cause.** The proof takes four round trips. `survey` waits 2 s, and `start_sources` discards a finding that comes later.

**Open.** No fix has been tried. The dam shows no level, and its log names the key.

**To try.** Stop on a late `Finding::KeyOf` too.

**Test.** None yet.
