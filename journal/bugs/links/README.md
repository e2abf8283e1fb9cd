# Bugs in links, and under load

[The journal's front page](../../README.md) says how to read these entries.

| Bug | About | Now |
|--:|---|---|
| [27](bug-27-messages-that-fit.md) | A welcome outgrew a message, and was dropped without a word | Fixed |
| [28](bug-28-dial-lockout.md) | Liars or strangers keep honest stations from reconnecting | Fixed |
| [29](bug-29-unacknowledged-packets.md) | A stranger grows every witness's memory without bound | Fixed |
| [37](bug-37-long-outages.md) | After a long outage nodes stayed out for minutes | A [limit](../../../docs/known-issues.md) |
| [43](bug-43-order-flood.md) | One host kept the operator out of every witness | Fixed |
| [53](bug-53-full-radios.md) | Three ways to put an honest station out | A [limit](../../../docs/known-issues.md) |
| [163](bug-163-backed-up-streams.md) | A relay behind a slow link fell behind without limit | Fixed |
| [443](bug-443-a-dials-wait-outlasted-the-fault.md) | Stations stayed away for 32 s after a fault | See the entry |
| [444](bug-444-deaf-after-a-failed-lookup.md) | A witness was deaf after a failed lookup of its own name | See the entry |
| [445](bug-445-answers-from-another-address.md) | A witness answered from another address than was dialled | See the entry |
| [460](bug-460-a-link-stayed-full.md) | After a cut of 15 s, a witness's link stayed full | See the entry |
| [560](bug-560-witnesses-stayed-overloaded.md) | After a cut of 15 s, busy witnesses stayed overloaded | See the entry |
| [562](bug-562-names-without-a-name-server.md) | A node that started without a name server found no witness | See the entry |
| [722](bug-722-shed-epochs-were-not-missed-in-time.md) | A shed epoch cost a busy witness more than a signed one | See the entry |
| [727](bug-727-witness-stayed-postponed.md) | A witness that had shed an epoch went on holding back leaders' proposals | See the entry |
| [815](bug-815-a-stranger-hid-a-witness.md) | A stranger at one of a name's addresses hid the witness | See the entry |
| [841](bug-841-new-machine-heard-of-no-links.md) | A reach that started again within its process never heard of its links. It is [fixed](../../operating/warnings-are-typed.md) | See the entry |
| [1721](bug-1721-copies-for-a-slow-witness.md) | A slow witness was sent each report several times | See the entry |
| [1741](bug-1741-idle-witnesses-parked-after-a-partition.md) | Idle witnesses parked after a partition | See the entry |
| [1762](bug-1762-false-notices-cost-a-station-bytes.md) | False notices of waking cost a station bytes without limit | See the entry |
| [1858](bug-1858-a-station-keeps-a-lost-port.md) | A station never left a UDP port that its carrier had lost | See the entry |
| [1910](bug-1910-a-full-link-signs-nothing.md) | Witnesses whose links carry half of their packets sign almost nothing | See the entry |
| [1950](bug-1950-a-parked-leaver-stays-silent.md) | A station that was cut off from a parked reach stays silent after its swap or the closing | See the entry |
| [1951](bug-1951-no-knocks-after-a-late-epoch.md) | Stations stop knocking after one late epoch, which makes the next one late | See the entry |
| [2000](bug-2000-a-closed-reach-stays-parked.md) | A reach that closed while it was parked never woke | See the entry |
| [2031](bug-2031-a-witness-stays-parked-after-a-founding.md) | A witness stays parked for minutes after a spell of loss | See the entry |
| [2040](bug-2040-a-lossy-link-stays-parked.md) | A link that is lossy but not full keeps idle witnesses parked | See the entry |
| [2162](bug-2162-a-station-stayed-on-a-slow-link.md) | A station stayed on a first link that was too slow for its epochs | See the entry |
| [2040](bug-2040-a-lossy-link-parked-for-good.md) | A link that was lossy but not full made idle witnesses park for good | See the entry |
| [2363](bug-2363-a-restarted-witness-parks-for-a-lossy-link.md) | A witness that restarts on a lossy link parks nearly every reach | See the entry |
