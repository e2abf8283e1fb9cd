# Warnings are typed, and the fleet view asks the relays

**The problem.** A node sent its first warning as 120 characters of English, and five programs matched such sentences: `fleet` twice, a station's driver, a relay that follows a witness, and the Python client. Rewording a sentence silently changed what they did. The cut at 120 characters also dropped the command that a warning advises.

| Option | Finding |
|---|---|
| A kind beside the sender's sentence | It ends the matching, but the sentence is still cut, and a station still pays for its bytes |
| An enum whose reader supplies the sentence | Chosen. A warning without details takes one byte, for up to 121. Only names and system errors are still text, and they are cut when they are sent or received |
| One HTTP code for each variant | Over 40 names could then never change. Programs need about 20 kinds, so several variants share a code |

One match is left. A node reads the wire versions of the next or the former program from its `--version`, and released programs have no other way to tell them.

## The margin

A reach of under seven stations cannot have a margin of 3, so it was always at risk. Its safe margin is now the margin that it has when it is whole.
One less than that would let it restart a station without an alert. But a reach of three would then be safe with nothing to spare, and a reach of seven would lose the documented margin of 3.

## Relays

No witness knows whether a relay runs, so `fleet` asks each relay two questions, whatever the number of reaches, and waits 2 s at most. An unhealthy relay names the reaches that it fails. Without that list, one reach without flood stages would have put all the relay's reaches at risk.

## Two faults of the witnesses' view

**A dead flooder was `late`.** We believed that [this was mended](../speed/cheaper-floods.md#dead-flooders), but the first test through `fleet` failed. Only urgent messages expire in the inbox. Bulk messages wait for their sender's budget, and each counted as a sign of life when it was handed over. Letting them expire could lose an honest station's dealing, so the driver now tells when each peer's last message arrived.

**A moved witness was unfit after a failed write or a step back of its clock.** Both build the machine anew over links that stay up. The new machine never heard those links come up, and so took them for links to the old address. The driver now tells their ages. Announcing them as new links would have made a witness that has not moved look fit.

## Not built: counting out a station that withholds its shares

The coordinators' strikes cannot tell such a station from an honest one whose radio once stalled. Both get the same strike. Only a winning share erases one, and a struck station is not called while 16 others have better records. So the honest station would stay flagged for good, while the liar's record would stop growing after one strike.
A right answer needs coordinators to call every station in turn, which is a change to signing.
