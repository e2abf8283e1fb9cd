# promtool test rules fleet.test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: a slow loss pages while two stations are still to spare, whatever a liar says
    interval: 1m
    input_series:
      - { series: 'basin_margin{job="basin-witness",instance="a",reach="r01"}', values: "3x20 2x5" }
      - { series: 'basin_margin{job="basin-witness",instance="b",reach="r01"}', values: "3x20 2x5" }
      - { series: 'basin_margin{job="basin-witness",instance="liar",reach="r01"}', values: "14x26" }
    alert_rule_test:
      - { eval_time: 20m, alertname: BasinMarginThin, exp_alerts: [] }
      - eval_time: 22m
        alertname: BasinMarginThin
        exp_alerts:
          - exp_labels: { reach: r01, severity: page }
            exp_annotations: { summary: "r01 has a margin of 2. It stops below 0." }
      - { eval_time: 22m, alertname: BasinMarginFalling, exp_alerts: [] }
      - { eval_time: 22m, alertname: BasinUnwatched, exp_alerts: [] }
      - eval_time: 40m
        alertname: BasinUnwatched
        exp_alerts:
          - exp_labels: { job: basin-witness, severity: page }
            exp_annotations: { summary: "No witness is being scraped, so no alert about a reach can fire." }

  - name: a quick loss pages with half the margin left, and a liar alone pages nobody
    interval: 1m
    input_series:
      - { series: 'basin_margin{job="basin-witness",instance="a",reach="r01"}', values: "14 14 14 10 7 7" }
      - { series: 'basin_margin{job="basin-witness",instance="b",reach="r01"}', values: "14 14 14 10 7 7" }
      - { series: 'basin_margin{job="basin-witness",instance="liar",reach="r01"}', values: "14 -16x4" }
    alert_rule_test:
      - { eval_time: 3m, alertname: BasinMarginFalling, exp_alerts: [] }
      - { eval_time: 5m, alertname: BasinMarginThin, exp_alerts: [] }
      - eval_time: 5m
        alertname: BasinMarginFalling
        exp_alerts:
          - exp_labels: { reach: r01, severity: page }
            exp_annotations: { summary: "r01 has lost five stations or more in 15 minutes, and has a margin of 7." }

  - name: a witness that answers scrapes may still be cut off, or abstain
    interval: 1m
    input_series:
      - { series: 'basin_spare_witnesses{job="basin-witness",instance="a",reach="r01"}', values: "1 0x9" }
      - { series: 'basin_spare_witnesses{job="basin-witness",instance="b",reach="r01"}', values: "1 0x9" }
      - { series: 'basin_spare_witnesses{job="basin-witness",instance="liar",reach="r01"}', values: "1x10" }
      - { series: 'basin_witness_votes{job="basin-witness",instance="a",reach="r01"}', values: "1 0x9" }
    alert_rule_test:
      - { eval_time: 2m, alertname: BasinNoSpareWitness, exp_alerts: [] }
      - eval_time: 3m
        alertname: BasinNoSpareWitness
        exp_alerts:
          - exp_labels: { reach: r01, severity: page }
            exp_annotations: { summary: "The witnesses of r01 are running, but do not all hear each other." }
      - eval_time: 6m
        alertname: BasinWitnessNotVoting
        exp_alerts:
          - exp_labels: { instance: a, severity: page }
            exp_annotations: { summary: "a is running, but may not vote." }

  - name: it takes two witnesses to speak of a station
    interval: 1m
    input_series:
      - { series: 'basin_station_state{job="basin-witness",instance="a",reach="r01",station="s1",state="offline"}', values: "1x11" }
      - { series: 'basin_station_state{job="basin-witness",instance="b",reach="r01",station="s1",state="offline"}', values: "1x11" }
      - { series: 'basin_station_state{job="basin-witness",instance="liar",reach="r01",station="s2",state="late"}', values: "1x11" }
      - { series: 'basin_station_state{job="basin-witness",instance="liar",reach="r01",station="s2",state="offline"}', values: "1x11" }
      - { series: 'basin_station_claimed_disk_free_bytes{job="basin-witness",instance="a",reach="r01",station="s1"}', values: "1000000000x11" }
      - { series: 'basin_station_claimed_disk_free_bytes{job="basin-witness",instance="b",reach="r01",station="s1"}', values: "1000000000x11" }
      - { series: 'basin_station_claimed_disk_size_bytes{job="basin-witness",instance="a",reach="r01",station="s1"}', values: "8000000000x11" }
      - { series: 'basin_station_claimed_disk_size_bytes{job="basin-witness",instance="b",reach="r01",station="s1"}', values: "8000000000x11" }
      - { series: 'basin_station_claimed_disk_free_bytes{job="basin-witness",instance="liar",reach="r01",station="s2"}', values: "1000000000x11" }
      - { series: 'basin_station_claimed_disk_size_bytes{job="basin-witness",instance="liar",reach="r01",station="s2"}', values: "8000000000x11" }
    alert_rule_test:
      - eval_time: 11m
        alertname: BasinStationOut
        exp_alerts:
          - exp_labels: { station: s1, reach: r01, severity: ticket }
            exp_annotations: { summary: "s1 is out: `basin fleet` says why." }
      - eval_time: 11m
        alertname: BasinStationDiskLow
        exp_alerts:
          - exp_labels: { station: s1, reach: r01, severity: ticket }
            exp_annotations: { summary: "s1 says that its disk has 1GB free." }

  - name: a wide spread, old shares and stuck orders get tickets
    interval: 2m
    input_series:
      - { series: 'basin_spread_mm{job="basin-witness",instance="a",reach="r01"}', values: "400x10 401x10" }
      - { series: 'basin_spread_mm{job="basin-witness",instance="b",reach="r01"}', values: "400x10 401x10" }
      - { series: 'basin_spread_mm{job="basin-witness",instance="liar",reach="r01"}', values: "0x20" }
      - { series: 'basin_tolerance_mm{job="basin-witness",instance="a",reach="r01"}', values: "500x20" }
      - { series: 'basin_tolerance_mm{job="basin-witness",instance="b",reach="r01"}', values: "500x20" }
      - { series: 'basin_tolerance_mm{job="basin-witness",instance="liar",reach="r01"}', values: "1x20" }
      - { series: 'basin_unerased_sharings{job="basin-witness",instance="a",reach="r01"}', values: "2x40" }
      - { series: 'basin_unerased_sharings{job="basin-witness",instance="b",reach="r01"}', values: "2x40" }
      - { series: 'basin_unerased_sharings{job="basin-witness",instance="liar",reach="r01"}', values: "1x40" }
      - { series: 'basin_pending_orders{job="basin-witness",instance="a",reach="r01"}', values: "3x200" }
      - { series: 'basin_pending_orders{job="basin-witness",instance="b",reach="r01"}', values: "3x200" }
      - { series: 'basin_pending_orders{job="basin-witness",instance="liar",reach="r01"}', values: "0x200" }
    alert_rule_test:
      - { eval_time: 20m, alertname: BasinSpreadNearTolerance, exp_alerts: [] }
      - eval_time: 40m
        alertname: BasinSpreadNearTolerance
        exp_alerts:
          - exp_labels: { reach: r01, severity: ticket }
            exp_annotations: { summary: "The gauges of r01 are 401 mm apart, which is near or past its tolerance." }
      - eval_time: 1h
        alertname: BasinSharesUnerased
        exp_alerts:
          - exp_labels: { reach: r01, severity: ticket }
            exp_annotations: { summary: "r01 has old shares that are not erased." }
      - eval_time: 6h
        alertname: BasinOrdersPending
        exp_alerts:
          - exp_labels: { reach: r01, severity: ticket }
            exp_annotations: { summary: "r01 has 3 ordered steps that it has not enacted." }

  - name: a disk gets a ticket weeks ahead, and a page a day ahead
    interval: 1m
    input_series:
      - { series: 'basin_disk_free_bytes{job="basin-witness",instance="slow"}', values: "30000000000-1000000x70" }
      - { series: 'basin_disk_free_bytes{job="basin-witness",instance="steady"}', values: "9000000000x70" }
      - { series: 'basin_disk_free_bytes{job="basin-witness",instance="quick"}', values: "9000000000-10000000x20" }
      - { series: 'basin_disk_size_bytes{job="basin-witness",instance="slow"}', values: "50000000000x70" }
      - { series: 'basin_disk_size_bytes{job="basin-witness",instance="steady"}', values: "50000000000x70" }
      - { series: 'basin_disk_size_bytes{job="basin-witness",instance="quick"}', values: "50000000000x70" }
    alert_rule_test:
      - eval_time: 15m
        alertname: BasinDiskNearlyFull
        exp_alerts:
          - exp_labels: { job: basin-witness, instance: quick, severity: page }
            exp_annotations: { summary: "quick will stop on a full disk within a day." }
      - eval_time: 70m
        alertname: BasinDiskLow
        exp_alerts:
          - exp_labels: { job: basin-witness, instance: slow, severity: ticket }
            exp_annotations: { summary: "slow has 29.93GB free: its disk is low, or will be full in 30 days." }

  - name: a dam loses a source, then its level, and then stops
    interval: 1m
    input_series:
      - { series: 'basin_dam_quality{job="basin-dam",instance="d",reach="r01"}', values: "1x7 2x2" }
      - { series: 'basin_dam_sources{job="basin-dam",instance="d",reach="r01"}', values: "2x9" }
      - { series: 'basin_dam_sources_up{job="basin-dam",instance="d",reach="r01"}', values: "1x9" }
      - { series: 'basin_dam_mqtt_up{job="basin-dam",instance="d"}', values: "1x7 0x2" }
      - { series: 'up{job="basin-dam",instance="d"}', values: "1x10 0x2" }
    alert_rule_test:
      - eval_time: 6m
        alertname: BasinDamSourceDown
        exp_alerts:
          - exp_labels: { job: basin-dam, instance: d, reach: r01, severity: ticket }
            exp_annotations: { summary: "d is down to 1 of its sources for r01." }
      - { eval_time: 6m, alertname: BasinDamLevelNotGood, exp_alerts: [] }
      - eval_time: 9m
        alertname: BasinDamLevelNotGood
        exp_alerts:
          - exp_labels: { job: basin-dam, instance: d, reach: r01, severity: page }
            exp_annotations: { summary: "d has no good level of r01: its quality is 2." }
      - eval_time: 9m
        alertname: BasinDamBrokerDown
        exp_alerts:
          - exp_labels: { job: basin-dam, instance: d, severity: page }
            exp_annotations: { summary: "The dam d has no connection to its MQTT broker." }
      - eval_time: 12m
        alertname: BasinDamDown
        exp_alerts:
          - exp_labels: { job: basin-dam, instance: d, severity: page }
            exp_annotations: { summary: "The dam d does not answer." }

  - name: few stations heard means under three quarters, in a reach of any size
    interval: 1m
    input_series:
      - { series: 'basin_stations_heard{job="basin-witness",instance="w1",reach="r01"}', values: "4x5" }
      - { series: 'basin_stations{job="basin-witness",instance="w1",reach="r01",state="ok"}', values: "4x5" }
      - { series: 'basin_stations_heard{job="basin-witness",instance="w1",reach="r02"}', values: "23x5" }
      - { series: 'basin_stations{job="basin-witness",instance="w1",reach="r02",state="ok"}', values: "30x5" }
      - { series: 'basin_stations_heard{job="basin-witness",instance="w1",reach="r03"}', values: "22x5" }
      - { series: 'basin_stations{job="basin-witness",instance="w1",reach="r03",state="ok"}', values: "30x5" }
    alert_rule_test:
      - eval_time: 4m
        alertname: BasinFewStationsHeard
        exp_alerts:
          - exp_labels: { reach: r03, severity: ticket }
            exp_annotations: { summary: "r03 hears 22 stations: over half its margin is spent." }

  - name: a reach of five pages only once it has lost a station
    interval: 1m
    input_series:
      - { series: 'basin_margin{job="basin-witness",instance="a",reach="r01"}', values: "2x5 1x5" }
      - { series: 'basin_safe_margin{job="basin-witness",instance="a",reach="r01"}', values: "2x11" }
    alert_rule_test:
      - { eval_time: 5m, alertname: BasinMarginThin, exp_alerts: [] }
      - eval_time: 8m
        alertname: BasinMarginThin
        exp_alerts:
          - exp_labels: { reach: r01, severity: page }
            exp_annotations: { summary: "r01 has a margin of 1. It stops below 0." }

  - name: among five witnesses it takes three to speak of a station
    interval: 1m
    input_series:
      - { series: 'basin_witnesses_to_believe{job="basin-witness",instance="a",reach="r01"}', values: "3x11" }
      - { series: 'basin_witnesses_to_believe{job="basin-witness",instance="b",reach="r01"}', values: "3x11" }
      - { series: 'basin_witnesses_to_believe{job="basin-witness",instance="c",reach="r01"}', values: "3x11" }
      - { series: 'basin_witnesses_to_believe{job="basin-witness",instance="liar1",reach="r01"}', values: "0x11" }
      - { series: 'basin_witnesses_to_believe{job="basin-witness",instance="liar2",reach="r01"}', values: "0x11" }
      - { series: 'basin_station_state{job="basin-witness",instance="a",reach="r01",station="s1",state="offline"}', values: "1x11" }
      - { series: 'basin_station_state{job="basin-witness",instance="b",reach="r01",station="s1",state="offline"}', values: "1x11" }
      - { series: 'basin_station_state{job="basin-witness",instance="c",reach="r01",station="s1",state="offline"}', values: "1x11" }
      - { series: 'basin_station_state{job="basin-witness",instance="liar1",reach="r01",station="s2",state="offline"}', values: "1x11" }
      - { series: 'basin_station_state{job="basin-witness",instance="liar2",reach="r01",station="s2",state="offline"}', values: "1x11" }
      - { series: 'basin_station_claimed_disk_free_bytes{job="basin-witness",instance="liar1",reach="r01",station="s2"}', values: "1x11" }
      - { series: 'basin_station_claimed_disk_size_bytes{job="basin-witness",instance="liar1",reach="r01",station="s2"}', values: "8000000000x11" }
      - { series: 'basin_station_claimed_disk_free_bytes{job="basin-witness",instance="liar2",reach="r01",station="s2"}', values: "1x11" }
      - { series: 'basin_station_claimed_disk_size_bytes{job="basin-witness",instance="liar2",reach="r01",station="s2"}', values: "8000000000x11" }
    alert_rule_test:
      - { eval_time: 11m, alertname: BasinStationDiskLow, exp_alerts: [] }
      - eval_time: 11m
        alertname: BasinStationOut
        exp_alerts:
          - exp_labels: { station: s1, reach: r01, severity: ticket }
            exp_annotations: { summary: "s1 is out: `basin fleet` says why." }
