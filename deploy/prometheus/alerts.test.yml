# promtool test rules alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: a liar can neither raise nor silence an alert about its reach
    interval: 1m
    input_series:
      - { series: 'basin_latest_timestamp_seconds{job="basin-witness",reach="r01",instance="a"}', values: "0+60x5" }
      - { series: 'basin_latest_timestamp_seconds{job="basin-witness",reach="r01",instance="b"}', values: "0+60x5" }
      - { series: 'basin_latest_timestamp_seconds{job="basin-witness",reach="r01",instance="liar"}', values: "0x5" }
      - { series: 'basin_latest_timestamp_seconds{job="basin-witness",reach="r02",instance="c"}', values: "0 60 120 120 120 120" }
      - { series: 'basin_latest_timestamp_seconds{job="basin-witness",reach="r02",instance="d"}', values: "0 60 120 120 120 120" }
      - { series: 'basin_latest_timestamp_seconds{job="basin-witness",reach="r02",instance="liar"}', values: "0+60x5" }
    alert_rule_test:
      - { eval_time: 2m, alertname: BasinReachNotSigning, exp_alerts: [] }
      - eval_time: 4m
        alertname: BasinReachNotSigning
        exp_alerts:
          - exp_labels: { reach: r02, severity: page }
            exp_annotations: { summary: "r02 has had no reading for 2m 0s." }

  - name: a witness may restart, but not stay down
    interval: 1m
    input_series:
      - { series: 'up{job="basin-witness",instance="w1"}', values: "1 0 1 1 0 0 0" }
      - { series: 'up{job="basin-witness",instance="w2"}', values: "1x6" }
    alert_rule_test:
      - { eval_time: 1m, alertname: BasinWitnessQuorumAtRisk, exp_alerts: [] }
      - eval_time: 6m
        alertname: BasinWitnessQuorumAtRisk
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: "Witnesses down: 1. A reach stops when it loses two of its five." }

  - name: a busy witness gets a ticket, and one that keeps parking a page
    interval: 1m
    input_series:
      - { series: 'basin_worker_threads{job="basin-witness",instance="w1"}', values: "8x20" }
      - { series: 'basin_worker_threads{job="basin-witness",instance="w2"}', values: "8x20" }
      - { series: 'basin_worker_busy_seconds_total{job="basin-witness",instance="w1"}', values: "0+360x20" }
      - { series: 'basin_worker_busy_seconds_total{job="basin-witness",instance="w2"}', values: "0+240x20" }
      - { series: 'basin_parked_epochs_total{job="basin-witness",reach="r01",instance="w1"}', values: "0+6x20" }
      - { series: 'basin_parked_epochs_total{job="basin-witness",reach="r02",instance="w1"}', values: "0+6x20" }
      - { series: 'basin_parked_epochs_total{job="basin-witness",reach="r01",instance="w2"}', values: "0 0 0 0 1x16" }
    alert_rule_test:
      - eval_time: 4m
        alertname: BasinWitnessOverloaded
        exp_alerts:
          - exp_labels: { instance: w1, severity: page }
            exp_annotations: { summary: "w1 is overloaded, and parks 2 reaches." }
      - eval_time: 20m
        alertname: BasinWitnessBusy
        exp_alerts:
          - exp_labels: { job: basin-witness, instance: w1, severity: ticket }
            exp_annotations: { summary: "w1 is 75% busy, and has little room for a bad day." }

  - name: a page may be late, but not three
    interval: 10m
    input_series:
      - { series: 'basin_latest_page_timestamp_seconds{job="basin-witness",reach="r01",instance="w1"}', values: "0x3" }
    alert_rule_test:
      - { eval_time: 20m, alertname: BasinPagesOverdue, exp_alerts: [] }
      - eval_time: 30m
        alertname: BasinPagesOverdue
        exp_alerts:
          - exp_labels: { reach: r01, severity: ticket }
            exp_annotations: { summary: "No page covers the last 30m 0s of r01." }

  - name: one conflict is enough
    interval: 1m
    input_series:
      - { series: 'basin_archive_conflicts_total{reach="r01",instance="a"}', values: "0 0 1" }
    alert_rule_test:
      - { eval_time: 1m, alertname: BasinTwoOutcomes, exp_alerts: [] }
      - eval_time: 2m
        alertname: BasinTwoOutcomes
        exp_alerts:
          - exp_labels: { reach: r01, instance: a, severity: page }
            exp_annotations: { summary: "a has seen two outcomes for one epoch of r01." }
