# Bug 144: `status` at a site, `down` after Ctrl-C, and a relay that was given a name

**Found by** a tester of the operator's tools.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Once every founding witness had left, `status` and `export` in a site's directory found no server | They read the charter, and not the rosters that the site had learned | They read those beside its pinned key too (`basin/src/source.rs`) | `status_at_a_site_finds_the_witnesses_though_every_founding_one_has_left` |
| `down`, just after Ctrl-C of `up --detach`, returned 0 and left processes running | A process writes its pid file only once it serves | `down` also stops one that runs the configuration and writes to its log (`cluster/src/process.rs`) | `down_stops_what_up_has_started_before_it_has_a_pid_file` |
| A relay whose host's name meant 127.0.1.1 there, as on Debian, listened on that alone | It bound what the name resolved to | Such a name is bound on every interface | `a_relay_that_is_given_its_machines_name_listens_on_every_interface` |

The steps of commissioning also wrote `relay.toml`, where the packaged unit runs `config.toml`. They now write that, and their test follows them.

The first fix bound a relay as a node is bound. **A tester of the fixes** showed that any name, or a private address that was not up yet, then opened it on every interface.
Now all else is bound exactly or refused, as before, and the address is logged. Nor does a node widen a loopback address.
Tests: `a_relay_listens_no_more_widely_than_it_was_asked_to`, `a_loopback_address_that_is_absent_is_not_bound_on_every_interface`.

**Cost.** A relay whose `http` is a name of 127.0.1.1 now listens on every interface. `listen` keeps it to one.
