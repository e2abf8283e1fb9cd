# Answers that promised too much

`unknown` promises that an outcome will follow, and an exit status of 0 that a history is whole. Four answers made such a promise falsely.

**Before `first_epoch`.** A node knew that it had a key before it knew when the reach began: for a moment at each start, and for longer on an empty disk.
Now it keeps the first epoch beside the pinned key. It is a file of its own, since sites compare their copies of the key. A newcomer that has never been in touch still cannot tell.

**A station that has left** said `unknown` of every later epoch for ever. It could exit, but the contract leaves its process alone, and it holds readings that clients were promised.
It could follow a relay, but it has left. 404 is for epochs that are open or before the first, and a range that left them out would look whole. So for a while it answered 410, and ended its streams. But the contract allows only 200, 503 and 404, on every station, so it says `unknown` again.
A removed witness is switched off by its operator, and is told nothing of the kind.

**`audit`** passed a file without its first pages or its last, and only printed so. The contract says "only if", so it may be stricter. The first page proves that it is the first.
A missing last page cannot be told from one that is not signed yet, so the rule is by what the file itself shows: a page is due once its last epoch, or a later one, is signed.
`export` waits for such a page, or an honest file would fail for a second or two in every six minutes. During an outage no page is due. A file that is cut short at a page is still sound, and says where it ends.

**`retire`** needs to know that a station which has not confirmed would have complained. The witnesses showed that by having heard it ever since it posted its key, which none could say after its
own restart. Saving the contacts would not cover the time that it was down. But only an honest station's word matters here, since a liar is counted anyway. So each says in its position how long it
has run, and the witness need only have heard it for the last minute. It costs four bytes a position. A station that a quorum does not hear is refused at once, where the refusal used to wait for the sharing to be a minute old.

**Orders** were thought to share one mailbox among reaches. Each reach had its own, but eight pieces of rubbish filled it, and the authority's order was dropped. Now they wait in line at the server, where the limit on connections bounds them.
