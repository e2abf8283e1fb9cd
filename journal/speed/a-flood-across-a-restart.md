# A flood across a restart

**How it showed.** Two witnesses restarted just after a crest. They had saved the river's base but not the hold of 24 epochs, so they parked the reach, and it missed 9 epochs.

| Option | Result |
|---|---|
| Save the end of the hold | A new saved value, and a write in every epoch of a flood. A witness that was away for the crest would still know nothing of it. Not built |
| Read the last 24 epochs' readings again after a start | Chosen. It saves nothing, and covers readings that are fetched after the start. In the simulator the restarted witness ends the flood in the same epoch as its peer |

**What is left.** A flood that showed only in brackets or in the stations' word is still forgotten, until its next sign.
The earlier readings are judged by the present base, so a river that falls by 250 mm within two minutes of a restart counts as in flood for up to 24 epochs.
