# Notices to the agency's own system

## The problem
A trial as a flood agency found that one reading gave "Go to high ground now", and a reading ten seconds later gave the all clear. Nothing pushed a warning to anybody, nobody could keep a grave stage for a person's decision, and every message was in English.

## Posting
| Option | Why not, or why |
|---|---|
| Subscriptions, texts and mail in the relay | Every agency has such a system already, with its lists and its legal duties |
| Run a command for each alert | The relay's unit has no way to start mail or a shell script safely, and retries would be the command's problem |
| Let the agency poll the feed | It can already. The feed cannot say that a reach is silent, or hold a stage that is not public |
| **Post JSON to one address, until it is taken** | Chosen |

Relays elect no sender. Each posts everything, under an id that follows from the readings, so a dead relay loses nothing and the receiver drops the copies.
The queue is for each reach, so that one refused notice cannot hold back a nation's. For the same reason 400, 413 and 422 drop the notice: repeating a post that can never be taken would block the flood's later warnings. A wrong token or address gives 401, 403 or 404, and those are repeated.

## The duty officer's stages
The first idea was a second watcher with its own CAP messages. Its "all clear" would have reached the duty officer while the public warning still stood, and it would have doubled the reading of the archive.
The relay now splits a reach's stages in two. The feed and the page never see the duty officer's, so none of their rules changed. The notices run the same step function over each epoch that the feed's watcher has judged, and so inherit its wait for reports and for the scale.

## The all clear's wait
Every relay must give the same all clear, so the wait goes by the readings' times and not by a timer.

| Option | Why not, or why |
|---|---|
| Count from the last reading that held a stage | After an hour of silence, one calm reading would give the all clear at once |
| Lower the warning to the first stage during the wait | The stage is rebuilt from a few saved readings, and a calm one that had lowered the stage would later pass for the all clear |
| Keep only the first calm reading | A relay that was away would count from a calm that a second crest had broken |
| **Keep the first calm reading and the last that held a stage** | Chosen. A calm reading changes nothing until the wait is over |

The browser cannot check that the river has stayed low, so it takes the relay's word for the wait. That word can keep a warning, and cannot lift one that a checked reading holds.
The default is no wait, because only the authority knows its rivers, and any other default would give every standing warning again at the upgrade.

## The language
A setting for CAP's `language` alone would have labelled English sentences as German. Shipping translations would mean answering for the words of an evacuation in languages that nobody here has checked. So the authority gives all ten sentences, or none.

## The trial
Two relays served four reaches through a flood, while the receiver hung and each relay was reloaded six times. Once the receiver answered, it got 20 notices, each exactly twice and under the same id from both relays. Nothing was measured with hundreds of reaches.
