# Bug 728: one restart hid a restore from a witness

**Found by** an independent test of the protocol, on real processes.

**How it showed.** Two witnesses were put back whole, ran behind a firewall, and restarted. They then voted on the past beside a dead one, though the newest record had their later votes.

**Cause.** [Bug 720](bug-720-copied-files-left-epochs-unknown.md)'s test wanted a vote from after the mark's last save, and any save renews that time.

**Fix.** The slot alone decides, if the mark names the round of a lock on the log. The time still counts where a loss or a recovery has reset that part of the mark.

**Tests.** `c5_witnesses_notice_a_restore_though_…`.

The test now also needs a pinned key, since a founder that is emptied before it has one does not go by the copy of its mark. That is by reading: a simulated founding went on either way.
