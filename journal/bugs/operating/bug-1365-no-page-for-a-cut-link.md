# Bug 1365: nobody was paged for a cut link between two of five witnesses

**Found by** an independent test of the operator's tools.

**How it showed.** `fleet` said `AT RISK`, and stopping a third witness stopped the reach. No alert fired. Nor did one for a witness that heard no station.

**Cause.** `BasinNoSpareWitness` took the median. Two zeros move that among four witnesses, and not among five.

**Fix.** The rule also fires on two witnesses' word. `BasinWitnessLacksStations` pages for one whose margin is negative while the median is not.

**Tests.** `deploy/prometheus/spares.test.yml`.

**Cost.** A lying witness can cause a page about itself, as it already could.
