rule_files: [alerts.yml]

scrape_configs:
  - job_name: fedbandit
    scheme: https
    scrape_interval: 30s
    authorization:
      credentials_file: metrics.token  # The output of `fedbandit token metrics`.
    tls_config:
      ca_file: ca.crt  # From the deployment directory.
    static_configs:
      - targets: [coord1.example.com:8440, coord2.example.com:8440, coord3.example.com:8440]
