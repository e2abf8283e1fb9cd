# An example: put in your own addresses. See docs/runbooks/monitoring.md.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [/usr/share/basin/alerts.yml]

alerting:
  alertmanagers:
    - static_configs: [{ targets: ["localhost:9093"] }]

# The rules depend on the jobs' names. The witnesses speak for the stations, so those need no job.
scrape_configs:
  - job_name: basin-witness
    static_configs:
      - targets: ["w1.example.org:7000", "w2.example.org:7000", "w3.example.org:7000", "w4.example.org:7000", "w5.example.org:7000"]
  - job_name: basin-relay
    static_configs:
      - targets: ["relay1.example.org:7000"]
  - job_name: basin-dam
    static_configs:
      - targets: ["north-dam.example.org:5021"]
