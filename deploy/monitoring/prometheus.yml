global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  # Use one job for each cluster, with a name that starts with "ringstore".
  - job_name: ringstore
    # Required for processes that have a metrics_token_file:
    # authorization: { credentials_file: metrics.token }
    # targets.json lists the metrics_address of every process: [{"targets": ["host1:7100", ...]}]
    file_sd_configs:
      - files: [targets.json]
