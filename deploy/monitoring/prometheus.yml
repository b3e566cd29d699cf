# List the metrics_listen of each broker, bridge, probe and front. The alert rules rely on the job name.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files:
  - alerts.yml
scrape_configs:
  - job_name: pathfrost
    static_configs:
      - targets: ["10.0.1.1:9100", "10.0.1.2:9100", "10.0.1.3:9100", "10.0.2.1:9100", "10.0.2.2:9100"]
