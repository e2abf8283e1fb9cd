# A test of the dam's challenge, and of `fleet`

Somebody who had not written [the challenge](the-stations-answer-a-challenge.md) read its code, and started real dams on real basins. `mbpoll` read their registers.
No dam showed a wrong or old level. Three faults could cost time.

## What we found

**A dam that started in an outage used up the ration by itself.** With too few stations to sign, it asked in every epoch, and each witness spent an answer on each turn.
A turn in which no station is asked for a share now spends nothing. Refunding every failed turn would have let an overloaded reach try to sign in every epoch.

| A dam that started in an outage of 24 to 36 epochs | Epochs from the stations' return to quality 1 |
|---|---|
| Before | 7.9, 2.8, 2.7, 7.9, 0.8, 7.8, 4.8, 1.8 |
| After, in a development build | 0.8, 2.8, 2.6 |
| After, optimised | 0.8, 0.6, 0.5, 0.6, 0.8 |

**Two addresses could use up an nginx worker.** Each held 250 challenges open against 512 connections, and 1 of 20 requests for `latest` failed. An address may now hold 64, and none of 20 failed. Each was one run.
Six addresses can still fill a worker of 768. We set no limit on all challenges together, since a few addresses could then keep every dam from starting.

**A server checked any member's copy of an answer,** at up to 15 signatures each. We found that by reading, and did not measure it. A server now looks only at a witness's.

## What held

Reaches had five witnesses, and six stations unless the row says otherwise.

| Scene | Starts | Result |
|---|--:|---|
| Behind a relay, a station or nginx, in calm and with a dead witness | 6 | Quality 1 within 1.2 periods |
| During and after a swap | 8 | Quality 1 within 2 periods |
| 30 stations, of which 14 and a witness stall the signing or equivocate | 10 | Quality 1 within about 2 periods |
| 30 stations with 14 of the worst liars, in a rise of 10 mm a second | 17 | Quality 1 within 1.1 periods, and within 20 mm of the river |
| The same, with a restart during or after a calibration | 4 | Quality 1 on the old datum, then 5 |
| The same, with 15 stations left | 6 | Quality 6 within 1.5 periods |
| Four steps of a dam's clock, and a pause of five periods | 1 | Quality 1 within a period of each |
| 6,000 held challenges at a relay, and 2,000 at a station or a witness | 6 | Every `latest` was answered, and a dam had a level within about a period |
| nginx, with its first relay hung | 1 | Quality 1 after 9 s |

Honest dams can use up the ration too. One dam that restarted about once an epoch had quality 6 for 10 to 15 epochs from its 20th start on.
Fourteen dams that restarted together were all good within 2 epochs for eight rounds, and needed 15 in the eleventh. The limit of 8% on the signing forces that.

`basin fleet --check` passed a sound reach of three stations, and failed it with a station dead. It failed when the relays were hung and dead, or had no stages on the reach's datum.
A gauge's error with markup, escapes and a line break stayed plain text in the terminal and on the page.
