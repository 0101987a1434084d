# Example Prometheus alert rules on /metrics/forecasts. See docs/publishing.md.
groups:
  - name: splitcast-forecasts
    rules:
      - alert: CongestionExpected
        expr: splitcast_congestion_probability{horizon_min="30"} >= 0.6
        for: 2m
        labels: {severity: traffic}
        annotations:
          summary: "Detector {{ $labels.detector }} is congested in 30 minutes with a probability of {{ $value | humanizePercentage }}."
      - alert: RouteDelayExpected
        expr: >-
          splitcast_route_travel_time_seconds{horizon_min="30"}
          > 1.5 * quantile_over_time(0.15, splitcast_route_travel_time_seconds{horizon_min="30"}[7d])
        for: 2m
        labels: {severity: traffic}
        annotations:
          summary: "Route {{ $labels.route }} takes {{ $value | humanizeDuration }} in 30 minutes, over 1.5 times its free-flow time."
