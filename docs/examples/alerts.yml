# Prometheus alert rules. Each has a section of the same name in ../monitoring.md.
groups:
  - name: tideline
    rules:
      - alert: TidelineNoPrimary
        expr: >
          max by (shard) (tideline_state{state="primary", shard!=""}
          unless on (job, instance) tideline_follow_stalled) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Shard {{ $labels.shard }} has no primary, so nothing can be written."

      # Nodes that are down export nothing, so no other rule sees this. Each shard is a job.
      - alert: TidelineNoNodeAnswers
        expr: max by (job) (up{job=~"tideline.*"}) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "No node of {{ $labels.job }} answers Prometheus."

      - alert: TidelineNoSyncStandby
        expr: tideline_sync_standbys_connected == 0 and tideline_members > 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Commits on {{ $labels.shard }} wait for a synchronous standby."

      - alert: TidelineWritesRefused
        expr: tideline_refusing_writes == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} of {{ $labels.shard }} is out of space and refuses writes."

      - alert: TidelineDiskFillsSoon
        expr: tideline_seconds_until_full < 4 * 3600
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} of {{ $labels.shard }} is full in {{ $value | humanizeDuration }}."

      - alert: TidelineArchiveLate
        expr: tideline_archive_delay_seconds > 60
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The archive of {{ $labels.shard }} is {{ $value | humanizeDuration }} behind."

      - alert: TidelineSecondRepositoryLate
        expr: >-
          tideline_second_repo_delay_seconds > 60 or tideline_second_repo_backup_delay_seconds > 12 * 3600
          or tideline_second_repo_failing == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The second repository of {{ $labels.shard }} is behind or failing."

      - alert: TidelineBackupTooOld
        expr: time() - tideline_last_backup_timestamp_seconds > 26 * 3600 or tideline_concern{kind="backup_overdue"} == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Shard {{ $labels.shard }} has no recent complete backup."

      - alert: TidelineRepositoryDamaged
        expr: tideline_archive_gaps + tideline_backups_broken > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The repository of {{ $labels.shard }} lacks an object that a restore needs."

      - alert: TidelineNothingRestorable
        expr: tideline_concern{kind="nothing_restorable"} == 1
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "The repository of {{ $labels.shard }} can restore nothing."

      - alert: TidelineRepositoryConflict
        expr: tideline_concern{kind="repository_conflict"} == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "A copy of {{ $labels.shard }} uses its repository too."

      - alert: TidelineRepositoryUnusable
        expr: tideline_repository_usable == 0 unless on (shard) tideline_archive_failing == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} of {{ $labels.shard }} cannot use the repository."

      - alert: TidelineVerificationFailed
        expr: tideline_concern{kind="verification_failed"} == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The last verification of {{ $labels.shard }} failed."

      - alert: TidelineVerificationOld
        expr: tideline_concern{kind="verification_old"} == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The backups of {{ $labels.shard }} have not been verified lately."

      - alert: TidelineBackupsUnscheduled
        expr: >
          max by (shard) (tideline_concern{kind="backups_unscheduled"}) == 1
          or stddev by (shard) (tideline_backups_scheduled) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "A node of {{ $labels.shard }} would take no backups as primary."

      - alert: TidelineSingleCopy
        expr: tideline_concern{kind="single_copy"} == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Only {{ $labels.node }} of {{ $labels.shard }} holds the data."

      - alert: TidelineFilesUnusable
        expr: tideline_concern{kind="files_unusable"} == 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} of {{ $labels.shard }} has files that it cannot write."

      - alert: TidelineRepositoryUnguarded
        expr: tideline_concern{kind="repository_unguarded"} == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} of {{ $labels.shard }} cannot check the repository, so log piles up."

      - alert: TidelineSlotBehind
        expr: tideline_concern{kind="slot_behind"} == 1 or tideline_slot_active == 0 or tideline_slot_lag_bytes > 10e9
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "A consumer of the changes of {{ $labels.shard }} is away or far behind."

      - alert: TidelineSlotLost
        expr: tideline_concern{kind="slot_lost"} == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "A consumer of the changes of {{ $labels.shard }} must copy its tables anew."

      - alert: TidelineSubscriptionStopped
        expr: tideline_concern{kind="subscription_stopped"} == 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "A subscription of {{ $labels.shard }} has stopped, and its publisher's disk fills."

      - alert: TidelineCertificateEnding
        expr: tideline_concern{kind="certificate_ending"} == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "A certificate of {{ $labels.node }} of {{ $labels.shard }} ends within 30 days."

      - alert: TidelineConnectionsFull
        expr: tideline_concern{kind="connections_full"} == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} of {{ $labels.shard }} turns clients away."

      - alert: TidelineStandbyFillsDisks
        expr: >
          min by (shard) (tideline_seconds_until_full) < 48 * 3600
          and on (shard) tideline_standby_connected == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "A standby of {{ $labels.shard }} is away, and writes stop in {{ $value | humanizeDuration }}."

      - alert: TidelineNodeLimps
        expr: tideline_limping == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} of {{ $labels.shard }} is much slower than its peers."

      - alert: TidelinePagesDiffer
        expr: tideline_concern{kind="pages_differ"} == 1 or increase(tideline_mendings_total[1h]) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.node }} of {{ $labels.shard }} gave back a wrong page."

      - alert: TidelineNodeUnusable
        expr: tideline_state{state="unusable"} == 1
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} of {{ $labels.shard }} is damaged and needs a resync."

      - alert: TidelineStandbyDown
        expr: tideline_standby_connected == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.standby }} of {{ $labels.shard }} is away, and holds log on every node."

      - alert: TidelineStandbyLagging
        expr: tideline_standby_lag_bytes > 4e9 and tideline_standby_connected == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.standby }} of {{ $labels.shard }} is {{ $value | humanize1024 }}B behind."

      - alert: TidelineFollowerBehind
        expr: tideline_follow_lag_seconds - tideline_follow_delay_seconds > 120 or tideline_follow_stalled == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} of {{ $labels.shard }} is far behind the shard that it follows."

      - alert: TidelineEtcdUnreachable
        expr: tideline_etcd_reachable == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} of {{ $labels.shard }} cannot reach etcd, which a failover needs."

      - alert: TidelineEtcdDegraded
        expr: max by (shard) (tideline_etcd_degraded == 1 and tideline_etcd_reachable == 1)
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The etcd of {{ $labels.shard }} lacks a member or has an alarm, and may fail a failover."

      - alert: TidelineFailoverPaused
        expr: max by (shard) (tideline_failover_paused) == 1
        for: 2h
        labels: {severity: ticket}
        annotations:
          summary: "Automatic failover of {{ $labels.shard }} has been off for two hours."

      - alert: TidelineOneFaultFromOutage
        expr: >
          max by (shard) (max by (shard, as) (tideline_rehearsal_passed) == 0)
          and on (shard) min by (shard) (tideline_standby_connected) == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "All nodes of {{ $labels.shard }} run, but it would not survive the loss of each."

      - alert: TidelineLockHeld
        expr: tideline_blocking_transaction_seconds > 5
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "A transaction on {{ $labels.shard }} that is {{ $value | humanizeDuration }} old holds others up."

      # The sessions that wait are the rate of commits times their wait.
      - alert: TidelineCommitsSlow
        expr: >
          avg_over_time(tideline_sessions_waiting[1m]) >= 2
          > ignoring (cause) group_left () 0.05 * rate(tideline_commit_seconds_count[1m])
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Commits on {{ $labels.shard }} wait over 50 ms each for: {{ $labels.cause }}."

      - alert: TidelineAtItsLimit
        expr: >
          avg_over_time(tideline_sessions_waiting{cause=~"processor|flow_control"}[1m])
          >= ignoring (cause) group_left () 2 * tideline_cores
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} of {{ $labels.shard }} takes all that it can. The limit is: {{ $labels.cause }}."

      - alert: TidelineCommitRateFell
        expr: >
          sum by (shard) (rate(tideline_commit_seconds_count[2m]))
          < (sum by (shard) (rate(tideline_commit_seconds_count[1h])) > 10) / 4
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.shard }} commits under a quarter of what it did in the last hour."

      - alert: TidelineManyRollbacks
        expr: rate(tideline_rollbacks_total[5m]) > 1 > rate(tideline_commit_seconds_count[5m]) / 10
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Over a tenth of the writing transactions on {{ $labels.shard }} fail or roll back."

      - alert: TidelineOldTransaction
        expr: tideline_oldest_transaction_seconds > 3600
        labels: {severity: ticket}
        annotations:
          summary: "A transaction on {{ $labels.node }} of {{ $labels.shard }} is {{ $value | humanizeDuration }} old."
