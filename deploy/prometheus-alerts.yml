# Alert rules for a scrape job named lockstep. docs/operations.md has the procedures.
groups:
  - name: lockstep
    rules:
      - alert: LockstepNodeDown
        expr: up{job="lockstep"} == 0
        for: 1m
      - alert: LockstepNoMetadataQuorum
        expr: absent(lockstep_metadata_leader == 1)
        for: 30s
      - alert: LockstepNoCoordinator
        expr: absent(lockstep_coordinator_leader == 1)
        for: 30s
      - alert: LockstepShardHasNoPrimary
        expr: sum by (shard) (lockstep_shard_replica_state{state="PRIMARY"}) == 0
        for: 15s
      - alert: LockstepReplicaNotStreaming
        expr: lockstep_shard_replica_state{state!~"PRIMARY|STREAMING"} == 1
        for: 5m
      - alert: LockstepDiskFillingUp
        expr: predict_linear(lockstep_disk_free_bytes[15m], 3600) < 2 ^ 30
        for: 5m
      # A change that is paused, postponed or outside its window raises no alert.
      - alert: LockstepChangeStalled
        expr: >-
          changes(lockstep_change_progress_ratio[30m]) == 0
          and on (change_id) lockstep_change_condition{condition="BUILDING"} == 1
        for: 30m
      - alert: LockstepChangeNotConverging
        expr: avg_over_time(lockstep_change_condition{condition="NOT_CONVERGING"}[15m]) > 0.5
        for: 15m
      - alert: LockstepChangeHasInvalidRows
        expr: lockstep_change_condition{condition="INVALID_ROWS"} == 1
        for: 30m
      - alert: LockstepChangeNotFinishing
        expr: lockstep_change_condition{condition="FINISHING"} == 1
        for: 2h
      - alert: LockstepChangeFailed
        expr: time() - lockstep_change_decision_timestamp_seconds{outcome="FAILED"} < 900
      - alert: LockstepDecisionBlocked
        expr: lockstep_shard_blocked_seconds{operation!="CLEAN_UP"} > 10 or lockstep_shard_blocked_seconds > 1800
        annotations:
          summary: >-
            Shard {{ $labels.shard }} cannot apply {{ $labels.operation }} of change
            {{ $labels.change_id }}: {{ $labels.reason }}
      - alert: LockstepPartitionPolicyOverdue
        expr: >-
          lockstep_partition_policy_overdue_seconds{step="create"} > 600
          or lockstep_partition_policy_overdue_seconds > 172800
        annotations:
          summary: "`lockstep partitions {{ $labels.table }}` names the cause"
      - alert: LockstepRepositoryGap
        expr: lockstep_repository_point_age_seconds > 120
        annotations:
          summary: Recent writes cannot be restored; `lockstep repository status` names the cause
      - alert: LockstepWriteOutcomeUnknown
        expr: increase(lockstep_gateway_errors_total{sqlstate="40003"}[5m]) > 0
