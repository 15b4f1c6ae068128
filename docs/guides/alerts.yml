# Alert rules for Prometheus. They expect every node's /metrics to be scraped under the job "reprise".
groups:
  - name: reprise
    rules:
      - alert: RepriseNodeDown
        expr: up{job="reprise"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A node does not answer. Clients of a gateway are cut off.
      - alert: RepriseCaptureHasAGap
        expr: reprise_capture_gaps > 0
        labels: {severity: warning}
        annotations:
          summary: The capture has a gap. `reprise status` gives its cause.
      - alert: RepriseRowChangesLost
        expr: reprise_capture_row_changes_lost == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The capture has lost its row changes. `reprise status` says why.
      - alert: RepriseCaptureTakesNoRequests
        expr: reprise_capture_recording == 1 and changes(reprise_capture_requests[5m]) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The capture takes no requests. Clients may not be using the gateways.
      - alert: RepriseCaptureStatusIsStale
        expr: reprise_capture_status_age_seconds > 120
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The figures of the capture are old. Two recorders may be away.
      - alert: RepriseRecordingAddsLatency
        expr: rate(reprise_gateway_added_microseconds_total[2m]) / rate(reprise_gateway_recorded_statements_total[2m]) > 2000
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Recording adds over 2 ms to the mean statement.
      - alert: RepriseSlotNearsItsLimit
        expr: reprise_slot_held_bytes > 0.6 * reprise_slot_limit_bytes
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The slot nears its limit, at which the row changes are lost. Look for a writer that stays open.
      - alert: RepriseSlotReaderLags
        expr: reprise_slot_lag_bytes > 0.25 * reprise_slot_limit_bytes
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Production writes WAL faster than it decodes it.
      - alert: RepriseDiskFillsUp
        expr: reprise_capture_recording == 1 and 0 <= reprise_capture_disk_seconds_left < 3600
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The disk of a recorder will be full within an hour.
      - alert: RepriseRecorderIsBehind
        expr: reprise_recorder_current == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A recorder lacks blobs. Do not replace the disk of another now.
      - alert: RepriseGatewayRefusesClients
        expr: increase(reprise_gateway_clients_refused_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: A gateway has turned clients away.
