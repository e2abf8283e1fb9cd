# One shared lookup for each name

**The problem.** glibc waits 5 s for a dead name server, and a lookup cannot be cancelled. Each HTTP request made its own lookup, on Tokio's blocking threads. A dam's requests gave up after 2 s, so none succeeded (bug 1330). A relay's filled all 128 threads (bug 1331). The nodes already had the cure, for their own connections only.

| Option | For | Against |
|---|---|---|
| Longer time limits | No new code | A dam would notice a dead source later, and the relay's threads would fill as before |
| `hickory-resolver` | A well-kept library, which asks name servers side by side and needs no threads | It does not go through `nsswitch.conf`. Names that work today by mDNS, LDAP or systemd's modules would stop working at the upgrade |
| The nodes' table of lookups, for everybody | The system still decides what a name means, and the table exists | The first lookup still takes 5 s |

Only the last was built. The table moved to `crates/api/src/names.rs`, and `Resolver` puts it before hyper and the MQTT client.

A command runs once, and has no last answer to go by. So a request's time limit begins after the name's first lookup, which gets 12 s: two dead name servers, and time for the third.

The standard library does not tell "no such name" from "no answer", except in words. So the last address is used after either, as the nodes have always done.

The Python client still counts a lookup towards `timeout_s`, which is 5 s by default.
