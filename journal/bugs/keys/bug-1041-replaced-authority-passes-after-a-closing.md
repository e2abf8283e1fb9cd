# Bug 1041: a replaced authority's key passed for the present one

**Found by** an independent test of the operator's tools.

**How it showed.** After a closing and a change of the authority's key, `charter` signed with the old key, `enrol` handed out a charter that it had signed, and both backup commands accepted it. Plain `enrol` failed, and kept listing replaced witnesses.

**Cause.** The closed reach's last roster names the old key and the old witnesses for ever, and each command counted it.

**Fix.** `Register::current_among` gives the open reaches, or else the one that closed last. All those commands go by it.

**Tests.** `a_desk_and_its_sites_work_beside_a_closed_reach`.

**Cost.** A key whose reaches have all closed, beside open reaches of another authority, counts as replaced. `backup authority --key-only` still backs it up.
