# Bug 196: a logger's trace was misread

**Found by** an independent test of the connectors.

**How it showed.** A dead logger's last level held for ever. A clock an hour ahead gave the level of an hour ago. Half a row gave 90 mm for 9,000. A growing UTF-16 file gave nothing. A share that hung froze the station.

**Cause.** The file was treated as a recording, and looked at on the protocol's thread.

**Fix.** A thread of its own decodes the file first. A file that is seen to grow expires, across restarts too. A level that looks cut is withheld. Telling a logger by the file's date was rejected: a recording that was just written looks the same. So a logger that died before the station ever saw it write still needs `max_age_s`.

**Tests.** `sensor::replay::tests`. The hung share was rerun with the finder's script only.
