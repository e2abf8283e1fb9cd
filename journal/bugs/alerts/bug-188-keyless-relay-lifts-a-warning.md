# Bug 188: a reload lifted a flood warning if the relay had lost the reach's key

**Found by** a tester of the clients, on real processes and in Chromium.

**How it showed.** A relay was reinstalled in a flood, and could not reach the witnesses yet. After a reload the overview said "No reach has started yet", with no warning, and saved itself so.

**Cause.** The key and the stages come with the page. Without them it never looked at the reading that the phone had saved.

**Fix** (`web/static/overview.js`). The phone saves them with each reading, and uses them for a reach of which the page has none. It loads the page anew once the relay has the key.

**Test.** `test_a_relay_that_has_lost_the_key_lifts_no_warning`. In the tester's case the warning stands through both reloads.

**Cost.** One more small entry for each reach on the phone. If a new basin takes the old one's address, the old warning stands until the new reach has its key.
