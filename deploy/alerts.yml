# Prometheus alert rules for sites scraped under job="splitcast". See docs/operations.md.
groups:
  - name: splitcast
    rules:
      - alert: SplitcastSiteDown
        expr: up{job="splitcast"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: SplitcastNotServing
        expr: splitcast_serving == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} answers 503. Run splitcast site doctor."
      - alert: SplitcastTrainingStopped
        expr: rate(splitcast_updates_total[5m]) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} saves no steps. Its disk may be full or stalled."
      - alert: SplitcastReadingsNotStored
        expr: increase(splitcast_http_responses_total{code="507"}[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot store readings. The feed must send them again."
      - alert: SplitcastProblemReported
        expr: splitcast_problems > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reports a problem. Run splitcast site doctor."
      - alert: SplitcastFeedLate
        expr: >-
          splitcast_origin_timestamp_seconds - splitcast_latest_reading_timestamp_seconds > 1800
          or (splitcast_origin_timestamp_seconds unless splitcast_latest_reading_timestamp_seconds)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no reading from the last 30 minutes."
      - alert: SplitcastNeighborMissing
        expr: splitcast_neighbor_fresh == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no fresh embedding from {{ $labels.neighbor }}."
      - alert: SplitcastWallClockSkew
        expr: abs(splitcast_neighbor_wall_clock_skew_seconds) > 20
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The wall clocks of {{ $labels.instance }} and {{ $labels.neighbor }} differ."
      - alert: SplitcastPeerBudgetSaturated
        expr: rate(splitcast_peer_bytes_sent_total[5m]) > 0.85 * splitcast_peer_budget_bytes_per_second
        for: 1h
        labels: {severity: info}
        annotations:
          summary: "{{ $labels.instance }} is at its peer budget and may drop training traffic."
      - alert: SplitcastWorseThanProfile
        expr: >-
          splitcast_forecast_mae{predictor="served"}
          > ignoring (predictor) 1.1 * splitcast_forecast_mae{predictor="profile"}
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is 10% worse than its profile at {{ $labels.horizon_min }} min."
