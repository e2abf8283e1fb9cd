# Bug 2263: one honest witness is not always enough for a relay (open)

**Found by** an independent test of a relay's wait for a proved scale.

**How it shows.** The relay and one witness are down while the reach signs 25 epochs, and the stations then go dark. That witness returns, and fetches the readings. The other four stop, and the relay starts.
The relay holds all 25 readings in memory, and serves none, though the reach has never had a datum. No warning names them. Before the change it served them all, and so it does if the witness was never away.

**Cause.** The witness has not yet copied the spare reports of those epochs, and no quorum can confirm the roster. `docs/serving.md` still says that one honest witness within reach is enough.

**Fix to try.** Let a witness fetch the reports of the newest reading with the reading itself. Warn while readings wait.

**Test.** None yet.
