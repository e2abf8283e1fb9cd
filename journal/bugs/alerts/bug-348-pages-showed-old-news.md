# Bug 348: the residents' pages showed old news as the present

**Found by** an independent trial in a browser, and a test of the relay.

**How it showed.** "Down" stood for 110 s of a rising river. An all clear rested on a reading nine minutes old. The list of alerts never changed, and used another time zone. A right clock was blamed. The first page of a large basin was not saved. A relay with a slow clock marked nothing as out of date, and its `latest` was never cached.

**Cause.** The trend compared two readings five minutes apart. The other parts did not check their age, or checked it by the wall clock.

**Fix.** The last minute decides the trend if the river has turned. An all clear needs a fresh reading. The list polls, and says when it cannot. The clock is blamed only if a reading was old when it arrived. The relay goes by the witnesses' time.

**Tests.** `test_the_pages_show_nothing_old_as_the_present`. The saved first page and the slow clock have no test of their own.

**Cost.** One more reading for each reach in a poll.
