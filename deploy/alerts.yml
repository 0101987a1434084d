# Prometheus alert rules for sites scraped under job="splitcast". See docs/problems.md.
groups:
  - name: splitcast
    rules:
      - alert: SplitcastSiteDown
        expr: up{job="splitcast"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer, or is a replica without a majority. Run splitcast site doctor there."
      - alert: SplitcastNotServing
        expr: splitcast_serving == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} answers 503. Run splitcast site doctor."
      - alert: SplitcastTrainingStopped
        expr: >-
          rate(splitcast_updates_total[5m]) == 0
          unless (splitcast_step_period_seconds > 120 and splitcast_clock_step - splitcast_step <= 1
                  and changes(splitcast_step[5m]) == 0)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} saves no updates. Its disk may be full or stalled, or its CPUs saturated."
      - alert: SplitcastReadingsNotStored
        expr: increase(splitcast_http_responses_total{code="507"}[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot store readings. The feed must send them again."
      - alert: SplitcastProblemReported  # it has the problem's code, severity and subject as labels
        expr: splitcast_problem{severity!="info", code!~"feed_stopped|no_readings"}
        for: 1m
        annotations:
          summary: "{{ $labels.instance }} reports {{ $labels.code }}. splitcast site doctor gives the remedy."
      - alert: SplitcastFeedLate
        expr: splitcast_problem{code=~"feed_stopped|no_readings"}
        for: 1m
        annotations:
          summary: "{{ $labels.instance }} gets no readings: {{ $labels.code }}."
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
        expr: >-
          rate(splitcast_peer_bytes_sent_total[5m]) > 0.5 * splitcast_peer_budget_bytes_per_second
          and sum without (reason) (rate(splitcast_drops_total{reason=~"outbound_.*"}[5m])) > 0.1
        for: 1h
        labels: {severity: info}
        annotations:
          summary: "{{ $labels.instance }} is near its peer budget and drops training traffic."
      - alert: SplitcastWorseThanProfile
        expr: >-
          splitcast_forecast_mae{predictor="served"}
          > ignoring (predictor) 1.1 * splitcast_forecast_mae{predictor="profile"}
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is 10% worse than its profile at {{ $labels.horizon_min }} min."
