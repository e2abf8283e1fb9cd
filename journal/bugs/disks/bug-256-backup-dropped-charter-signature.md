# Bug 256: the authority's backup dropped each charter's signature

**Found by** an independent test of the operator's tools.

**How it showed.** A desk was rebuilt from a sound backup before a chartered reach was founded. The founders refused the restored charter, and `basin charter` signs no reach twice.

**Cause.** The backup and the restore both rebuilt the charter from its roster, which has no signature.

**Fix.** Both now carry the charter's own file.

**Tests.** `a_restored_charter_keeps_its_signature`.

**Cost.** None. An earlier backup still lacks the signatures, so make a new one.
