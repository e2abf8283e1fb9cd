# Bug 681: fifteen kinds of message had no frozen sample

**Found by** a review of the tests, which named five.

**How it showed.** Their encodings could change with no test failing.

**Cause.** The samples came from recorded reaches, which send only some kinds.

**Fix.** Seeded random bytes are decoded to find every kind of message, two levels deep. Each must have a sample.

**Tests.** `every_kind_of_message_has_a_sample`, which named all fifteen.
