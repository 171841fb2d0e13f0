# Example Prometheus alert rules. Scrape /metrics on every node, in a job named seqstore.
groups:
  - name: seqstore
    rules:
      - alert: SeqstoreNoQuorum
        expr: seqstore_controller_quorum == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reaches no controller quorum. No shard can fail over, and its health is unknown."
      - alert: SeqstoreUnreachable
        expr: max(up{job="seqstore"}) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No node answers a scrape."
      - alert: SeqstoreNodeAbsent
        expr: max by (node) (seqstore_cluster_absent_node) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} has been absent for longer than a restart takes."
      - alert: SeqstoreShardsRefusingWrites
        expr: max(seqstore_cluster_shards{status="red"}) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Shards have no primary or too few in-sync copies. See GET /_cluster/allocation/explain."
      - alert: SeqstoreCopiesOutOfSync
        expr: max(seqstore_cluster_shards{status="yellow"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Copies have been out of sync for longer than a restart takes."
      - alert: SeqstoreCapacityLimitNear
        expr: max by (limit) (seqstore_cluster_capacity_ratio) >= 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The cluster is near its limit of {{ $labels.limit }}, at which writes to new indices get 429. See GET /_cluster/health."
      - alert: SeqstoreDiskFull
        expr: seqstore_disk_flood_stage == 1
        for: 0s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} takes no writes because its disk is at the flood-stage watermark."
      - alert: SeqstoreCertificateExpiring
        expr: seqstore_certificate_remaining_seconds > 3 * 86400 < 30 * 86400
        for: 0s
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
      - alert: SeqstoreCertificateExpiryImminent
        expr: seqstore_certificate_remaining_seconds <= 3 * 86400
        for: 0s
        labels: {severity: critical}
        annotations:
          summary: "The certificate of {{ $labels.instance }} has expired, or does within 3 days. No node or client can then connect to it."
      - alert: SeqstoreWritesFailing
        expr: rate(seqstore_ingest_failures_total[5m]) > 0.01 * rate(seqstore_ingest_documents_total[5m])
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Over 1% of the write items through {{ $labels.instance }} fail."
      - alert: SeqstoreWritesRejected
        expr: rate(seqstore_write_rejections_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} answers 429 because of {{ $labels.reason }}."
      - alert: SeqstoreRequestsRejected
        expr: rate(seqstore_http_rejections_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} answers whole requests with 429."
      - alert: SeqstoreSlowDisk
        expr: histogram_quantile(0.99, rate(seqstore_wal_fsync_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The fsync p99 on {{ $labels.instance }} is above 100 ms."
      - alert: SeqstoreCheckpointLag
        expr: seqstore_checkpoint_lag_operations > 65536
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A shard on {{ $labels.instance }} uses over half of its write window."
      - alert: SeqstoreIndexingBacklog
        expr: seqstore_indexing_backlog_percent > 50
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Indexing on {{ $labels.instance }} delays writes."
      - alert: SeqstoreRetainedHistory
        expr: seqstore_retained_history_bytes > 0.5 * seqstore_store_bytes > 1e10
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Over half of the data on {{ $labels.instance }} is superseded history."
      - alert: SeqstoreSnapshotFailed
        expr: max by (policy) (seqstore_snapshot_policy_failures) > 0
        for: 0s
        labels: {severity: warning}
        annotations:
          summary: "The last snapshot of policy {{ $labels.policy }} failed. See GET /_slm/policy."
      - alert: SeqstoreSnapshotPolicyStuck
        expr: min by (policy) (seqstore_snapshot_policy_overdue_seconds) > 21600 or max by (policy) (delta(seqstore_snapshot_policy_retention_failures[1d])) > 0
        for: 0s
        labels: {severity: warning}
        annotations:
          summary: "Snapshot policy {{ $labels.policy }} is six hours overdue, or cannot delete its expired snapshots."
      - alert: SeqstoreArchiveUnreadable
        expr: rate(seqstore_archive_failed_requests_total[5m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Searches on {{ $labels.instance }} cannot read archived indices from their repository."
      - alert: SeqstoreArchiveDelayed
        expr: seqstore_archive_delayed_jobs > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "An index cannot be archived, or an archive deleted. See GET /*/_ilm/explain."
