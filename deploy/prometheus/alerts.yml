# Every replica reports the same chain-wide values, so those rules aggregate over the replicas.
groups:
  - name: fedbandit-replicas
    rules:
      - alert: FedbanditNoQuorum
        expr: absent(fedbandit_replica_available{job="fedbandit"} == 1)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No replica serves stores. They keep deciding from their last view. Run `fedbandit status`.
      - alert: FedbanditReplicaDown
        expr: up{job="fedbandit"} unless on (instance) fedbandit_replica_available == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is unreachable or has no quorum. Run `fedbandit status`."
      - alert: FedbanditClockOffset
        expr: abs(fedbandit_clock_offset_seconds) > 30 and fedbandit_replica_available == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The clock of {{ $labels.instance }} differs from logged time. Check its time synchronization.
      - alert: FedbanditCertificateExpiring
        expr: fedbandit_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: The certificate of {{ $labels.instance }} expires within 30 days. Run `fedbandit certificates renew`.
      - alert: FedbanditRefusingRequests
        expr: sum(rate(fedbandit_responses_total{status="503"}[5m])) / sum(rate(fedbandit_responses_total[5m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: >-
            More than 5% of the requests are refused as overloaded or unavailable.
            Run `fedbandit status`, and check the replicas' CPU load and disk latency.
  # The replicas report the gateways, so those are not scraped.
  - name: fedbandit-gateways
    rules:
      - alert: FedbanditGatewayDown
        expr: sum by (gateway) (fedbandit_gateway_workers) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.gateway }} is connected to no replica, so its stores use others. Read its log."
      - alert: FedbanditGatewayCertificateExpiring
        expr: min by (gateway) (fedbandit_gateway_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: The certificate of {{ $labels.gateway }} expires within 30 days. Run `fedbandit certificates renew`.
  - name: fedbandit-chain
    rules:
      - alert: FedbanditEstimatesStale
        expr: min(fedbandit_estimator_running and fedbandit_replica_available == 1) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The estimator fails or finishes no run, so stores keep their last model. Read the leader's log.
      # Links drop for hours, and uploads are rare by design. Only a whole day without a download is a fault.
      - alert: FedbanditStoresOffline
        expr: >-
          max(fedbandit_stores_silent)
          / max(fedbandit_stores_enrolled - fedbandit_stores_revoked) > 0.05
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: More than 5% of the stores have had no contact for a day. Run `fedbandit stores list --condition silent`.
      - alert: FedbanditBudgetRunningOut
        expr: min(fedbandit_budget_exhaustion_timestamp_seconds) - time() < 2 * 86400 and max(fedbandit_budget_left_ratio) < 0.25
        for: 1h
        labels: {severity: info}
        annotations:
          summary: >-
            The chain spends its privacy budget within two days. After that, stores learn only locally.
            Run `fedbandit stores set-budget` if your privacy policy allows more, or a renewal.
      - alert: FedbanditCohortsStalled
        expr: max(fedbandit_pending_age_seconds) > 3600
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A masked increment has waited for an hour. Read the leader's log, and check the aggregator.
      - alert: FedbanditReplayStalled
        expr: max(fedbandit_replaying_batches) == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Masked resends wait for the aggregator's batches. Read the leader's log, and check the aggregator.
      - alert: FedbanditGrantsSuspended
        expr: max(fedbandit_offers_suspended and fedbandit_replica_available == 1) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Since a restore, stores get no quotas of some capped offers. Run `fedbandit offers caps` for the next step.
      - alert: FedbanditSettingsUnsaved
        expr: fedbandit_settings_unsaved == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A replica cannot write its settings_path, which a restore needs. Run `fedbandit status` for the cause.
