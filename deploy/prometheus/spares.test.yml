# promtool test rules spares.test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: a cut link between two of five witnesses pages, and the word of one does not
    interval: 1m
    input_series:
      - { series: 'basin_spare_witnesses{job="basin-witness",instance="w1",reach="r01"}', values: "0x9" }
      - { series: 'basin_spare_witnesses{job="basin-witness",instance="w2",reach="r01"}', values: "0x9" }
      - { series: 'basin_spare_witnesses{job="basin-witness",instance="w3",reach="r01"}', values: "1x9" }
      - { series: 'basin_spare_witnesses{job="basin-witness",instance="w4",reach="r01"}', values: "1x9" }
      - { series: 'basin_spare_witnesses{job="basin-witness",instance="w5",reach="r01"}', values: "1x9" }
      - { series: 'basin_spare_witnesses{job="basin-witness",instance="w1",reach="r02"}', values: "0x9" }
      - { series: 'basin_spare_witnesses{job="basin-witness",instance="w2",reach="r02"}', values: "1x9" }
      - { series: 'basin_spare_witnesses{job="basin-witness",instance="w3",reach="r02"}', values: "1x9" }
      - { series: 'basin_spare_witnesses{job="basin-witness",instance="w4",reach="r02"}', values: "1x9" }
      - { series: 'basin_spare_witnesses{job="basin-witness",instance="w5",reach="r02"}', values: "1x9" }
    alert_rule_test:
      - eval_time: 3m
        alertname: BasinNoSpareWitness
        exp_alerts:
          - exp_labels: { reach: r01, severity: page }
            exp_annotations: { summary: "The witnesses of r01 are running, but do not all hear each other." }

  - name: a witness that alone lacks stations is no spare
    interval: 1m
    input_series:
      - { series: 'basin_margin{job="basin-witness",instance="w1",reach="r01"}', values: "-16x9" }
      - { series: 'basin_margin{job="basin-witness",instance="w2",reach="r01"}', values: "14x9" }
      - { series: 'basin_margin{job="basin-witness",instance="w3",reach="r01"}', values: "14x9" }
      - { series: 'basin_margin{job="basin-witness",instance="w4",reach="r01"}', values: "14x9" }
      - { series: 'basin_margin{job="basin-witness",instance="w5",reach="r01"}', values: "14x9" }
      - { series: 'basin_margin{job="basin-witness",instance="w1",reach="r02"}', values: "-1x9" }
      - { series: 'basin_margin{job="basin-witness",instance="w2",reach="r02"}', values: "-1x9" }
      - { series: 'basin_margin{job="basin-witness",instance="w3",reach="r02"}', values: "-1x9" }
      - { series: 'basin_margin{job="basin-witness",instance="w4",reach="r02"}', values: "-1x9" }
      - { series: 'basin_margin{job="basin-witness",instance="w5",reach="r02"}', values: "-1x9" }
    alert_rule_test:
      - eval_time: 3m
        alertname: BasinWitnessLacksStations
        exp_alerts:
          - exp_labels: { instance: w1, severity: page }
            exp_annotations: { summary: "w1 hears too few stations of 1 reaches, and so is no spare there." }

  - name: a reach pages once its last relay with stages is gone, and one without stages never
    interval: 1m
    input_series:
      - { series: 'basin_margin{job="basin-witness",instance="w1",reach="r01"}', values: "14x40" }
      - { series: 'basin_margin{job="basin-witness",instance="w1",reach="r02"}', values: "14x40" }
      - { series: 'basin_margin{job="basin-witness",instance="w1",reach="r03"}', values: "14x40" }
      - { series: 'up{job="basin-relay",instance="relay1"}', values: "1 1 0x38" }
      - { series: 'up{job="basin-relay",instance="relay2"}', values: "1x30 0x9" }
      - { series: 'basin_relay_can_warn{job="basin-relay",instance="relay1",reach="r01"}', values: "1 1 stale" }
      - { series: 'basin_relay_can_warn{job="basin-relay",instance="relay1",reach="r02"}', values: "1 1 stale" }
      - { series: 'basin_relay_can_warn{job="basin-relay",instance="relay2",reach="r02"}', values: "1x30 stale" }
    alert_rule_test:
      - { eval_time: 1m, alertname: BasinNoRelayCanWarn, exp_alerts: [] }
      - eval_time: 30m
        alertname: BasinNoRelayCanWarn
        exp_alerts:
          - exp_labels: { reach: r01, severity: page }
            exp_annotations: { summary: "No relay can warn of a flood on r01." }
      - { eval_time: 30m, alertname: BasinAllRelaysDown, exp_alerts: [] }
      - eval_time: 34m
        alertname: BasinAllRelaysDown
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: "No relay answers, so residents have no source." }
