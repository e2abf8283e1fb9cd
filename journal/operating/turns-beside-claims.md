# Turns beside claims

## The problem
Those who ask `may-restart` at once hear of each other by claims at the witnesses. A claim needs no signature, so a stranger could hold up every restart and update. So could one lying witness, by its list.

## The options
| Option | Why not, or why |
|---|---|
| Sign each claim | The desk has no key, and 14 lying stations do |
| Delete the claims, and always wait for a turn | Every restart would wait up to 12 minutes, and a question about several nodes has no turn. During an upgrade, a node that goes by turns and one that goes by claims would not see each other |
| Wait for the turn after every refusal for a claim | Three witnesses that ask at once would all get a yes in the end, which a script could no longer tell from a yes to all at once |
| **Claims first, and the turn if the claims go on** | Chosen. A true claim is made once, so a usual answer is as it was |

## Why the two ways can be mixed
A node in its turn renews its claim every eighth of a period, from an epoch before it asks until its answer. Any other question lasts a quarter of a period at least, so one that overlaps finds the claim, in the last release too. A yes from before that epoch shows in the reports by which the turn is judged.
The old `--in-turn` claimed only with its yes, which is why it had to be used everywhere or nowhere. The update script therefore passes no `--in-turn`: it may be running the old program.

## Why no single list is believed
The first idea was to count a claim that three lists have. That is not enough: three who claim at once can each arrive first at some witnesses, so that each finds only one of the others.
So any list may raise a doubt, and a second look settles it by three lists. Whoever arrives last at an honest witness finds all the others there, looks again, and by then finds them at every honest witness.

## What is left
A stranger who claims only in answer to each question's own claim, faster than that reaches the other witnesses, gets a "not now" each time. So can a lying witness, which sees the question begin. `--in-turn` is proof against both.
