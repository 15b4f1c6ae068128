# For `promtool test rules`. Each alert must fire for the instance "bad", and not for "good".
rule_files: [../../../docs/guides/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="reprise", instance="good"}', values: '1+0x20'}
      - {series: 'up{job="reprise", instance="bad"}', values: '0+0x20'}
    alert_rule_test:
      - eval_time: 15m
        alertname: RepriseNodeDown
        exp_alerts:
          - exp_labels: {severity: critical, job: reprise, instance: bad}
            exp_annotations:
              summary: A node does not answer. Clients of a gateway are cut off.
  - interval: 1m
    input_series:
      - {series: 'reprise_capture_gaps{job="reprise", instance="good"}', values: '0+0x20'}
      - {series: 'reprise_capture_gaps{job="reprise", instance="bad"}', values: '1+0x20'}
    alert_rule_test:
      - eval_time: 15m
        alertname: RepriseCaptureHasAGap
        exp_alerts:
          - exp_labels: {severity: warning, job: reprise, instance: bad}
            exp_annotations:
              summary: The capture has a gap. `reprise status` gives its cause.
  - interval: 1m
    input_series:
      - {series: 'reprise_capture_row_changes_lost{job="reprise", instance="good"}', values: '0+0x20'}
      - {series: 'reprise_capture_row_changes_lost{job="reprise", instance="bad"}', values: '1+0x20'}
    alert_rule_test:
      - eval_time: 15m
        alertname: RepriseRowChangesLost
        exp_alerts:
          - exp_labels: {severity: warning, job: reprise, instance: bad}
            exp_annotations:
              summary: The capture has lost its row changes. `reprise status` says why.
  - interval: 1m
    input_series:
      - {series: 'reprise_capture_recording{job="reprise", instance="good"}', values: '1+0x20'}
      - {series: 'reprise_capture_recording{job="reprise", instance="bad"}', values: '1+0x20'}
      - {series: 'reprise_capture_requests{job="reprise", instance="good"}', values: '0+900x20'}
      - {series: 'reprise_capture_requests{job="reprise", instance="bad"}', values: '900+0x20'}
    alert_rule_test:
      - eval_time: 15m
        alertname: RepriseCaptureTakesNoRequests
        exp_alerts:
          - exp_labels: {severity: warning, job: reprise, instance: bad}
            exp_annotations:
              summary: The capture takes no requests. Clients may not be using the gateways.
  - interval: 1m
    input_series:
      - {series: 'reprise_capture_status_age_seconds{job="reprise", instance="good"}', values: '4+0x20'}
      - {series: 'reprise_capture_status_age_seconds{job="reprise", instance="bad"}', values: '300+0x20'}
    alert_rule_test:
      - eval_time: 15m
        alertname: RepriseCaptureStatusIsStale
        exp_alerts:
          - exp_labels: {severity: warning, job: reprise, instance: bad}
            exp_annotations:
              summary: The figures of the capture are old. Two recorders may be away.
  - interval: 1m
    input_series:
      - {series: 'reprise_gateway_added_microseconds_total{job="reprise", instance="good"}', values: '0+100000x20'}
      - {series: 'reprise_gateway_added_microseconds_total{job="reprise", instance="bad"}', values: '0+3000000x20'}
      - {series: 'reprise_gateway_recorded_statements_total{job="reprise", instance="good"}', values: '0+1000x20'}
      - {series: 'reprise_gateway_recorded_statements_total{job="reprise", instance="bad"}', values: '0+1000x20'}
    alert_rule_test:
      - eval_time: 15m
        alertname: RepriseRecordingAddsLatency
        exp_alerts:
          - exp_labels: {severity: warning, job: reprise, instance: bad}
            exp_annotations:
              summary: Recording adds over 2 ms to the mean statement.
  - interval: 1m
    input_series:
      - {series: 'reprise_slot_held_bytes{job="reprise", instance="good"}', values: '100+0x20'}
      - {series: 'reprise_slot_held_bytes{job="reprise", instance="bad"}', values: '700+0x20'}
      - {series: 'reprise_slot_limit_bytes{job="reprise", instance="good"}', values: '1000+0x20'}
      - {series: 'reprise_slot_limit_bytes{job="reprise", instance="bad"}', values: '1000+0x20'}
    alert_rule_test:
      - eval_time: 15m
        alertname: RepriseSlotNearsItsLimit
        exp_alerts:
          - exp_labels: {severity: warning, job: reprise, instance: bad}
            exp_annotations:
              summary: The slot nears its limit, at which the row changes are lost. Look for a writer that stays open.
  - interval: 1m
    input_series:
      - {series: 'reprise_slot_lag_bytes{job="reprise", instance="good"}', values: '0+0x20'}
      - {series: 'reprise_slot_lag_bytes{job="reprise", instance="bad"}', values: '300+0x20'}
      - {series: 'reprise_slot_limit_bytes{job="reprise", instance="good"}', values: '0+0x20'}
      - {series: 'reprise_slot_limit_bytes{job="reprise", instance="bad"}', values: '1000+0x20'}
    alert_rule_test:
      - eval_time: 15m
        alertname: RepriseSlotReaderLags
        exp_alerts:
          - exp_labels: {severity: warning, job: reprise, instance: bad}
            exp_annotations:
              summary: Production writes WAL faster than it decodes it.
  - interval: 1m
    input_series:
      - {series: 'reprise_capture_recording{job="reprise", instance="good"}', values: '1+0x20'}
      - {series: 'reprise_capture_recording{job="reprise", instance="bad"}', values: '1+0x20'}
      - {series: 'reprise_capture_disk_seconds_left{job="reprise", instance="good"}', values: '-1+0x20'}
      - {series: 'reprise_capture_disk_seconds_left{job="reprise", instance="bad"}', values: '1800+0x20'}
    alert_rule_test:
      - eval_time: 15m
        alertname: RepriseDiskFillsUp
        exp_alerts:
          - exp_labels: {severity: critical, job: reprise, instance: bad}
            exp_annotations:
              summary: The disk of a recorder will be full within an hour.
  - interval: 1m
    input_series:
      - {series: 'reprise_recorder_current{job="reprise", instance="good"}', values: '1+0x20'}
      - {series: 'reprise_recorder_current{job="reprise", instance="bad"}', values: '0+0x20'}
    alert_rule_test:
      - eval_time: 15m
        alertname: RepriseRecorderIsBehind
        exp_alerts:
          - exp_labels: {severity: warning, job: reprise, instance: bad}
            exp_annotations:
              summary: A recorder lacks blobs. Do not replace the disk of another now.
  - interval: 1m
    input_series:
      - {series: 'reprise_gateway_clients_refused_total{job="reprise", instance="good"}', values: '3+0x20'}
      - {series: 'reprise_gateway_clients_refused_total{job="reprise", instance="bad"}', values: '3+1x20'}
    alert_rule_test:
      - eval_time: 15m
        alertname: RepriseGatewayRefusesClients
        exp_alerts:
          - exp_labels: {severity: critical, job: reprise, instance: bad}
            exp_annotations:
              summary: A gateway has turned clients away.
