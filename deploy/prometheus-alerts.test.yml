# Run with: promtool test rules deploy/prometheus-alerts.test.yml
rule_files: [prometheus-alerts.yml]
evaluation_interval: 1m
tests:
  - name: a pause of 10 hours raises no alert, but an hour without progress after it does
    interval: 1m
    input_series:
      - series: lockstep_change_progress_ratio{change_id="a"}
        values: 0.4x700
      - series: lockstep_change_condition{change_id="a",condition="BUILDING"}
        values: 0x599 1x100
    alert_rule_test:
      - {eval_time: 9h, alertname: LockstepChangeStalled}
      - {eval_time: 10h20m, alertname: LockstepChangeStalled}
      - eval_time: 11h
        alertname: LockstepChangeStalled
        exp_alerts: [exp_labels: {change_id: a}]
  - name: a change that is postponed for two days raises no alert
    interval: 1m
    input_series:
      - series: lockstep_change_progress_ratio{change_id="a"}
        values: 1x2880
      - series: lockstep_change_condition{change_id="a",condition="BUILDING"}
        values: 0x2880
      - series: lockstep_change_condition{change_id="a",condition="FINISHING"}
        values: 0x2880
      - series: lockstep_change_condition{change_id="a",condition="POSTPONED"}
        values: 1x2880
    alert_rule_test:
      - {eval_time: 2d, alertname: LockstepChangeStalled}
      - {eval_time: 2d, alertname: LockstepChangeNotFinishing}
  - name: a copy that does not converge raises an alert, also with interruptions
    interval: 1m
    input_series:
      - series: lockstep_change_condition{change_id="a",condition="NOT_CONVERGING"}
        values: 1x8 0 1x8 0 1x8
    alert_rule_test:
      - eval_time: 20m
        alertname: LockstepChangeNotConverging
        exp_alerts: [exp_labels: {change_id: a, condition: NOT_CONVERGING}]
  - name: a failure raises an alert for 15 minutes, and a cancellation none
    interval: 1m
    input_series:
      - series: lockstep_change_decision_timestamp_seconds{change_id="a",outcome="FAILED"}
        values: 0x60
      - series: lockstep_change_decision_timestamp_seconds{change_id="b",outcome="CANCELLED"}
        values: 0x60
    alert_rule_test:
      - eval_time: 5m
        alertname: LockstepChangeFailed
        exp_alerts: [exp_labels: {change_id: a, outcome: FAILED}]
      - {eval_time: 20m, alertname: LockstepChangeFailed}
