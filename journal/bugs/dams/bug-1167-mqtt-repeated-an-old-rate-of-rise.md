# Bug 1167: MQTT put an old rate of rise beside fresh brackets

**Found by** an independent test of use in the field.

**How it showed.** A flood's bracket was too wide to give a level. The river rose by over a metre, and each message still had the falling rate from before.

**Cause.** The registers and the metrics gave the rate only with quality 1 or 6, and MQTT gave the last one that had been worked out.

**Fix.** All three use the same value.

**Tests.** `a_message_has_a_rate_of_rise_only_beside_a_level_that_a_gate_may_act_on`.

**Cost.** One more message when a level expires.
