# Bug 2162: a station stayed on a first link that was too slow for its epochs

**Found by** an independent test of the second link, and listed as a known issue.

**How it showed.** With a round trip of 5 s on its first link, a station was out of every epoch, and never tried its sound second link.

**Cause.** Any answer to a probe counted, however late. All probes to one witness had the same number, so the station could not tell how late an answer was.

**Fix.** Each probe has its own number. A link whose answers take over 2 s counts as working only while the other link is no quicker. Acknowledgements that take as long start the probing.
The limit is the station's patience with a silent link, and not Δ, which a working radio exceeds in every stall.

**Tests.** `a_station_leaves_a_first_link_that_is_too_slow_for_its_epochs_until_it_is_quick_again` and `a_slow_link_is_left_for_no_other_slow_one_and_is_better_than_none`.

**Cost.** A station whose links are both slow probes each once in a period.

**What is left.** A link that answers short probes quickly, and drops longer packets, is still kept.
