# Bug 47: a lying witness silences `BasinReachNotSigning`

**Found by** the reviews of the last release.

**How it showed.** With four copies of one sample under further labels, one witness had the median.

**Cause.** The rules took the median over samples, not over witnesses.

**Fix.** Each rule first takes one value for each witness.

**Tests.** `deploy/prometheus/liar.test.yml`, which `the_alert_rules_fire_when_they_should` runs.

**Cost.** None.

**Left.** It rests on Prometheus setting `instance` and `job` itself, as it does unless `honor_labels` is on.
