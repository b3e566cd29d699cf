# `pathfrost init` and `pathfrost publish` write prometheus-targets.json. Copy it beside this file after each;
# Prometheus reads it again by itself. The alert rules rely on the job name.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files:
  - alerts.yml
scrape_configs:
  - job_name: pathfrost
    file_sd_configs:
      - files: [prometheus-targets.json]
