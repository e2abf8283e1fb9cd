# A leader that dies

A leader that died after certifying drew no complaint, so the next epoch was slow too: 1.86 s in 6 of 6 runs of `basin-sim measure --links cellular --dead 3 --kill-leader`.
A station now also complains if others show it the signature and the leader does not. The epoch after takes the usual 0.94 s.

At first a witness did not show a signature to the station that had brought it. So a lying witness could earn an honest leader one honest complaint in any epoch, which deposes it in a reach of odd size. Now it shows that station too.

**Not chosen:** complaining whenever the first signature comes from another witness. That would also unseat a leader that only stalls the signing. But one lost packet
makes an honest station complain, liars supply 14 more, and each new leader must learn anew who spoils its attempts.
