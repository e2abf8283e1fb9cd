# Bug 193: a parity error dropped a digit

**Found by** an independent test of the connectors.

**How it showed.** 13,412 mm was read as 3,412 on a bare SDI-12 line.

**Cause.** The port gives a zero for a bad character, and zeros were skipped anywhere, as breaks.

**Fix.** Zeros are skipped only between lines. A CR or `!` within a line no longer vanishes either.

**Tests.** `a_parity_error_costs_the_answer_and_not_a_digit`.
