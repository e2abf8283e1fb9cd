# Rebuilding a reach whose stations are destroyed

**The problem.** Deleting the directories of 15 of 30 stations stopped a reach for good, with every witness unharmed. The witnesses held parts of every share, but those opened only to the identities on the lost disks.
The manual said that the key survives this. The test behind that claim restarted the same members on empty disks, so their identities survived.

**The design** is rule K9. Parts are sealed under a key that the holder and the authority agree on by Diffie-Hellman, one for each sharing. A swap may carry that key, encrypted for the newcomer.
The witnesses give this heir the seat's parts, and it deals the share in the next sharing. `crates/protocol/tests/rebuild_model.rs` counts what each mix of stolen keys, disks and liars learns. It is a count of knowledge, and models no timing.

| Question | Option | Cost | Verdict |
|---|---|---|---|
| What does the authority keep? | Every identity | Its holder could fetch every share from honest witnesses, and no roster would show it. The model's second test fails with this rule | No |
| | A successor key that dams follow | The key changes, and dams must trust the authority | No |
| | A second offline key, named in the roster | A new file to make, back up and change, a new field in every charter, and an order for each upgraded reach. It would lie beside the authority's key, whose thief can already swap in 16 liars | No |
| | The authority's own key | No file, no field and no step. A token that can only sign could not rebuild | **Chosen** |
| How do parts open to it? | Each station posts its sealing key, encrypted | One more post to keep durable, and a former authority's key would open all later parts of that station | No |
| | Both sides derive the sealing key | No bytes. A change of the authority needs a new sharing, and the record must say which sharings are sealed the new way | **Chosen** |
| How many seats in one roster? | All | One record, but every newcomer must be there at once, and dams count one leaver for each roster | No |
| | One | Two or three periods a seat. Crews can install stations over days, and each reports at once | **Chosen** |
| What does an heir do with the share? | Signs with it | The reach signs a ceremony sooner. A station that was wrongly called lost would be a second signer for its seat, and the heir's disk would hold an old share | No |
| | Only deals it, from memory | Nothing new to erase | **Chosen** |

**What went wrong on the way.**

- A plan's time limit counts only signed epochs. Heirs sign none, so a plan that liars starve would have lasted ten minutes. Beside heirs the limit now goes by the clock.
- The first version waited for silence only while the order opened an unerased sharing. In the simulator, one rebuilt seat led to an erasure, and the next step then replaced a living station as an ordinary swap. Every rebuild step now waits for silence.
- A roster's proof names its step but is checked against the roster's hash. An operator who tries an ordinary swap and then a rebuild signs two steps for one roster, and a liar could show either. So the roster's text has the hash of the bequest.

**On real processes,** with 30 stations, five witnesses and a period of 5 s, on a crowded machine and in a debug build, `send` took 186 s for 15 lost stations and 330 s for all 30. Each ran once, and ended with a reading under the first key.

**The price.** The authority's key and three witnesses' disks are the group key, with no trace. Lost disks count as stolen for ever. A bequest takes about 70 bytes for each sharing, and a record 2 more bytes.
