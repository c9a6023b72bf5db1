# An example configuration for Prometheus. The rules and the dashboard expect one cluster.
# Each node needs web_address = "0.0.0.0:7480" unless Prometheus runs on it.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: wutong
    static_configs:
      - targets: ["127.0.0.1:7480"]  # List every node; at least the controllers.
