# Bug 1333: a broker that allows only QoS 0 got no level

**Found by** an independent test of the dam beside other people's brokers.

**How it showed.** With Mosquitto's `max_qos 0`, the dam never connected, and its log named no cause.

**Cause.** The last will had QoS 1. MQTT 3.1.1 cannot say why it refuses.

**Fix.** The dam tries the will with and without QoS 1 and retaining, the best first, and logs what it does without. With QoS 0, the answer to a ping shows that the broker has accepted the dam.

**Tests.** The test of a broker that retains nothing, in `interop/test_dam.py`, also runs with `max_qos 0`.

**Cost.** A broker that refuses the dam for another reason gets four tries a second, and not two.
