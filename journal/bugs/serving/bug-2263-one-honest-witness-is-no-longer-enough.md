# Bug 2263: one honest witness is not always enough for a relay

**Found by** an independent test of a relay's wait for a proved scale.

**How it showed.** The relay and one witness are down while the reach signs 25 epochs, and the stations then go dark. That witness returns, and fetches the readings. The other four stop, and the relay starts.
The relay holds all 25 readings in memory, and serves none, though the reach has never had a datum. No warning names them. Before the change it served them all, and so it does if the witness was never away.

**Cause.** The witness has not yet copied the spare reports of those epochs, and no quorum can confirm the roster. `docs/serving.md` still says that one honest witness within reach is enough.

**Fix.** When a reach's newest reading is over two epochs old, a witness that lacks the reports of that epoch asks the others for them within a period. Those reports prove the scale of all earlier readings too. A reach that signs brings new reports by itself.

**Left.** If all other witnesses stop within that period, or none has the reports, the relay still waits. A witness with a reading and no proof then says just what a liar would say that hides a calibration, so no rule at the relay can serve the one and refuse the other. The wait stays, since a false datum is worse.

**Test.** `test_a_witness_that_has_fetched_a_dark_reachs_readings_proves_them_to_a_relay`.
