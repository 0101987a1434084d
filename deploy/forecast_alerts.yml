# Example Prometheus alert rules on /metrics/forecasts. See docs/publishing.md.
groups:
  - name: splitcast-forecasts
    rules:
      - alert: CongestionExpected
        # Traffic that stands still has no speed, and so no probability. It counts as closed. So does
        # a declared closure, which has the flag `planned` without `undeclared`.
        expr: >-
          splitcast_congestion_probability{horizon_min="30"} >= 0.6
          or splitcast_detector_closed{horizon_min="30"} unless ignoring (flag, horizon_min) (
            splitcast_detector_flag{flag="planned"}
            unless ignoring (flag) splitcast_detector_flag{flag="undeclared"})
        for: 2m
        labels: {severity: traffic}
        annotations:
          summary: "Detector {{ $labels.detector }} is congested in 30 minutes with a probability of {{ $value | humanizePercentage }}."
      - alert: RouteDelayExpected
        expr: >-
          splitcast_route_travel_time_seconds{horizon_min="30"}
          > 1.5 * quantile_over_time(0.15, splitcast_route_travel_time_seconds{horizon_min="30"}[7d])
          or splitcast_route_travel_time_seconds{horizon_min="30"} == +Inf
        for: 2m
        labels: {severity: traffic}
        annotations:
          summary: "Route {{ $labels.route }} {{ if gt $value 1e9 }}is closed or stands still in 30 minutes{{ else }}takes {{ $value | humanizeDuration }} in 30 minutes, over 1.5 times its free-flow time{{ end }}."
