# Bug 380: an altered charter was obeyed

**Found by** an independent test of the operator's tools.

**How it showed.** A stranger's key was put into `r01.toml` on its way to the desk. `check`, `enrol` and `join` took it, and the reach obeyed the stranger.

**Cause.** Only a founder that fetched its charter checked the signature.

**Fix.** Every load checks a signature that is there. That is not enough, since a forger can drop the signature or sign with a key of their own. So `enrol` also demands that a charter which is new to the desk is signed by an authority that the desk knew before.

**Tests.** `a_charter_that_was_changed_on_its_way_to_the_desk_is_refused`.

**Cost.** A desk that has an enrolment takes no unsigned charter until that file is deleted.
