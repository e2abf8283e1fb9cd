# Bug 246: `basin init` replaced the operator's files

**Found by** an independent test of the operator's tools.

**How it showed.** Without `--traces`, recorded traces in `DIR/traces` became synthetic ones, and `DIR/residents.toml` was replaced.

**Cause.** `init` allows a directory with other files, and checked only for the keys of an earlier basin.

**Fix.** It refuses if any trace, charter or residents' file that it would write exists. If it fails later, it removes those that it wrote. `swap` keeps a trace that is already there for its newcomer.

**Tests.** `init_refuses_to_replace_a_trace_a_charter_or_the_flood_stages`.

**Cost.** After an `init` that was killed, those files must be moved away too.
