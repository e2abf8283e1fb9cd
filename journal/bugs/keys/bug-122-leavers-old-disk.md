# Bug 122: a leaver whose old disk was put back kept its share

**Found by** a reader of the code, and then shown on real processes.

**How it showed.** A station left, erased its share and destroyed its identity. Its old `data/` was put back, and it was started. The share and two decryption keys stayed on its disk for good.

**Cause.** A node without an identity hears of no erasure, and only serves its archive.

**Fix** (K6, `node/src/daemon/mod.rs`). Once its identity is destroyed, and at each later start, a node wipes every secret in its store. That takes a witness's parts too, which it could no longer send to anybody.

**Test.** `k6_a_leaver_whose_old_disk_is_put_back_erases_its_share_again`.

**Cost.** None. The backup itself still counts as stolen.
