# Bug 304: `init` took sizes at which liars delay or block epochs, without its warning

**Found by** an independent test of epochs and load.

**How it showed.** With 64 stations, 31 liars made the first epoch 450 ms late on timely links. With 29 stations and 14 dead, one outlying gauge blocked every epoch.

**Cause.** The shortest safe period allowed 4Δ for signing, though each liar can spoil an attempt of Δ. In a reach of an odd size the quorum is only one more than the liars, so the tolerance rule must hold the level to both outermost reports.

**Fix.** The safe period counts the stations, in `init`, `charter` and orders that change Δ. `init` and `charter` warn of an odd size. Such reaches still have those weaknesses: they are not refused, since running basins and small trials use them.

**Tests.** `init_warns_of_sizes_at_which_liars_can_delay_or_block_an_epoch`.
