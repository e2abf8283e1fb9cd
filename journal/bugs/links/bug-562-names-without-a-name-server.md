# Bug 562: a node that started without a name server found no witness

**Found by** the review of the second link.

**How it showed.** A station that started while its first link was cut never used the second. A name with a dead first address was never reached. A relay whose own name did not resolve did not start.

**Cause.** Only the answer of the moment counted, and only its first address.

**Fix.** The last answers are saved, and used until a name server answers. A node knocks at every address of a name, and dials the one that answers. A relay whose name has never resolved still refuses to start, since it must listen no more widely than it was asked to.

**Tests.** `a_station_that_starts_without_a_name_server_…`, `a_witness_is_found_at_whichever_of_its_names_addresses_works` and `a_relay_starts_without_a_name_server_…`.

**Cost.** One small file, written when an answer changes. A knock for each further address while a witness is away.
