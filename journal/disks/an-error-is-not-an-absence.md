# An error is not an absence

**The problem.** Seven scenes lost data or answered wrongly because a failed read counted as "nothing there" (bugs 1080 to 1083, and 1085). A restore with the wrong owner was enough to delete every copy of the kept reports.

## One reader

| Option | Result |
|---|---|
| `io::Result<Option<T>>` everywhere | Rejected. `.ok()` and `unwrap_or_default()` made these bugs, and would compile again |
| An enum of four cases, with clippy forbidding the standard readers | Chosen. A caller names its policy: `whole`, `unless_damaged` or `or_set_aside` |
| A writer that refuses any path whose last read failed | Rejected. It hides state, and bug 1082 erased *another* file than the one that had failed |

The ban covers the crates `archive`, `node`, `relay` and `residents`. Modules that read the operator's, the gauge's or the kernel's files are excepted.

**A bad sector** counts as damage where peers can supply the file, so that it stops no node. Reports are the exception. An I/O error can pass, and if it hits all witnesses at once, "damaged" would earn the receipt that deletes the only copies.
Setting such a file aside after three hours was considered, and dropped for the same reason.

**A wrong guess.** At first a missing directory listed as empty. An old test showed that a disk which is away for a moment then loses the vouchers until the next start. So a node's own directories have `list_own`.

## Receipts

| Option | Result |
|---|---|
| A receipt that lists each file with a hash | Exact, but a witness would hash weeks of files for each question, and a relay rightly drops some reports, such as those that only ZIP 215 accepts |
| One numbered log for all reports | It ends the same bugs, but converts every stored file |
| An edition, which changes when the witness may have gained old reports | Chosen. One header and one parameter, and a witness of the last release still gets its receipts |

A relay learns the edition only from the witness. A question with another edition just makes it ask, at most every 5 s, so an outsider can void nothing.

## Datums

The plan was one gate at every server: serve no reading until a permit, 15 reports or a quorum's answer proves its scale. It was not built.

- A station sees neither reports nor every permit. It would ask the witnesses in each epoch in which it had not signed, on a metered link.
- A server that hears one witness cannot tell an honest one from a liar who hides a new datum. The gate would deny readings there, against "one honest witness within reach is enough", in every reach, calibrated or not.

Two smaller gates end the cases that need no liar:

- **At the receiver.** Readings name the roster that began their datum. That replaced three checks at the senders. A relay has the same check already, by the `datum` of each answer.
- **At the server.** An archive without its `rosters` file answers only on routes that are known to give no level, so a new route is gated by default.

A lying witness can still have a reading served on the old datum by a server that has missed the roster, until an honest peer is heard. Only a datum in the signed text would end that at no cost, and users' programs check that text.

An archive of format 10 has no such file, and must not look as if it had lost one. So an archive is marked once it has had the file, and an unmarked one is trusted if its key is still pinned.
The first version wrote the mark before the file. The test that cuts the power at each sync of an upgrade showed that a node then withheld its whole history.
