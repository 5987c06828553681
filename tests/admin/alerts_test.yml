rule_files: [../../deploy/prometheus/alerts.yml]

tests:
  - name: a healthy chain with some stores offline raises nothing
    interval: 1m
    input_series:
      - {series: 'up{job="fedbandit", instance="a"}', values: 1x120}
      - {series: 'fedbandit_replica_available{job="fedbandit", instance="a"}', values: 1x120}
      - {series: 'fedbandit_estimator_running{job="fedbandit", instance="a"}', values: 1x120}
      - {series: 'fedbandit_stores_enrolled{instance="a"}', values: 100x120}
      - {series: 'fedbandit_stores_revoked{instance="a"}', values: 0x120}
      - {series: 'fedbandit_stores_by_last_contact{instance="a", range="2h_to_24h"}', values: 33x120}
      - {series: 'fedbandit_stores_by_last_contact{instance="a", range="over_24h"}', values: 2x120}
      - {series: 'fedbandit_stores_silent{instance="a"}', values: 2x120}
      - {series: 'fedbandit_offers_suspended{job="fedbandit", instance="a"}', values: 0x120}
      - {series: 'fedbandit_gateway_workers{instance="a", gateway="west"}', values: 0x120}
      - {series: 'fedbandit_gateway_workers{instance="b", gateway="west"}', values: 1x120}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 2h, exp_samples: []}
  - name: every fault raises its alert
    interval: 1m
    input_series:
      - {series: 'up{job="fedbandit", instance="a"}', values: 1x120}
      - {series: 'up{job="fedbandit", instance="b"}', values: 0x120}
      - {series: 'fedbandit_replica_available{job="fedbandit", instance="a"}', values: 1x120}
      - {series: 'fedbandit_clock_offset_seconds{job="fedbandit", instance="a"}', values: -90x120}
      - {series: 'fedbandit_certificate_expiry_timestamp_seconds{instance="a"}', values: 86400x120}
      - {series: 'fedbandit_responses_total{instance="a", status="200"}', values: 0+90x120}
      - {series: 'fedbandit_responses_total{instance="a", status="503"}', values: 0+10x120}
      - {series: 'fedbandit_estimator_running{job="fedbandit", instance="a"}', values: 0x120}
      - {series: 'fedbandit_stores_enrolled{instance="a"}', values: 100x120}
      - {series: 'fedbandit_stores_revoked{instance="a"}', values: 0x120}
      - {series: 'fedbandit_stores_by_last_contact{instance="a", range="never"}', values: 6x120}
      - {series: 'fedbandit_stores_silent{instance="a"}', values: 6x120}
      - {series: 'fedbandit_offers_suspended{job="fedbandit", instance="a"}', values: 1x120}
      - {series: 'fedbandit_budget_exhaustion_timestamp_seconds{instance="a"}', values: 86400x120}
      - {series: 'fedbandit_budget_left_ratio{instance="a"}', values: 0.1x120}
      - {series: 'fedbandit_gateway_workers{instance="a", gateway="west"}', values: 0x120}
      - {series: 'fedbandit_gateway_certificate_expiry_timestamp_seconds{instance="a", gateway="east"}', values: 86400x120}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2h
        exp_samples:
          - {labels: '{alertname="FedbanditReplicaDown"}', value: 1}
          - {labels: '{alertname="FedbanditClockOffset"}', value: 1}
          - {labels: '{alertname="FedbanditCertificateExpiring"}', value: 1}
          - {labels: '{alertname="FedbanditRefusingRequests"}', value: 1}
          - {labels: '{alertname="FedbanditEstimatesStale"}', value: 1}
          - {labels: '{alertname="FedbanditStoresOffline"}', value: 1}
          - {labels: '{alertname="FedbanditBudgetRunningOut"}', value: 1}
          - {labels: '{alertname="FedbanditGrantsSuspended"}', value: 1}
          - {labels: '{alertname="FedbanditGatewayDown"}', value: 1}
          - {labels: '{alertname="FedbanditGatewayCertificateExpiring"}', value: 1}
  - name: no reachable replica is critical
    interval: 1m
    input_series:
      - {series: 'up{job="fedbandit", instance="a"}', values: 0x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="FedbanditNoQuorum"}', value: 1}
