# Prometheus alert rules for one Wutong cluster. Every controller exports the cluster's metrics;
# the rules take the most favourable view, because one controller may be cut off from the rest.
groups:
  - name: wutong
    rules:
      - alert: WutongClusterUnavailable
        expr: min(wutong_cluster_health) == 2
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Some files cannot be read or written, or no controller is active"
          description: "Run 'wutong status' for the nodes to start."
      - alert: WutongClusterDegraded
        expr: min(wutong_cluster_health) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Some data has fewer replicas than configured, or an upgrade is incomplete"
          description: "Run 'wutong status' for the cause and the resync progress."
      - alert: WutongNodeDown
        expr: max by (node) (wutong_cluster_node_up) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} is down"
          description: "Start it, or run 'wutong doctor' on it."
      - alert: WutongControllerDown
        expr: max(wutong_cluster_warning{code="CONTROLLER_DOWN"}) == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "A controller is down, and the cluster stops without a majority of them"
          description: "Start or replace the controller that 'wutong status' names."
      - alert: WutongNodeSlow
        expr: max by (node, cause) (wutong_cluster_node_slow) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} is demoted because of its slow {{ $labels.cause }}"
          description: "Check that part of the machine. 'wutong top' shows who loads it."
      - alert: WutongClusterFull
        expr: max(wutong_cluster_warning{code="CLUSTER_FULL"}) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The cluster has no free space, so writes fail"
          description: "Delete files, or add disks."
      - alert: WutongQuotaExceeded
        expr: max(wutong_cluster_warning{code="QUOTA_EXCEEDED"}) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A directory has exceeded its quota, so new files in it fail"
          description: "Run 'wutong quota list'. Delete files, or raise the limit."
      # Every warning that is not planned, and that no other rule covers.
      - alert: WutongHealthWarning
        expr: >-
          max by (code) (wutong_cluster_warning{
            code!~"NO_CONTROLLER|GROUPS_UNAVAILABLE|GROUPS_DEGRADED|NODE_DOWN|CONTROLLER_DOWN",
            code!~"RECOVERY_PENDING|NODE_SLOW|CLUSTER_FULL|QUOTA_EXCEEDED|NODE_IN_MAINTENANCE"}) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The cluster has the warning {{ $labels.code }}"
          description: "Run 'wutong status' for its details and its remedy."
      - alert: WutongClusterMetricsAbsent
        expr: absent(wutong_cluster_health)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No controller can be scraped"
          description: "Start the controllers, and check their web_address."
      - alert: WutongNodeWithoutLease
        expr: wutong_node_has_lease == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The mount of {{ $labels.instance }} is stalled, because the node has no lease"
          description: "Run 'wutong doctor' on it."
      - alert: WutongNodeFencedRepeatedly
        expr: increase(wutong_node_incarnations_total[30m]) > 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps losing its membership"
          description: "Check its network, its load and its log."
      - alert: WutongRecoveryStalled
        expr: min(wutong_cluster_pending_recoveries) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The log of a failed node is not being replayed, so the files that it had locked wait"
          description: "Run 'wutong status', and make all groups available."
      - alert: WutongRequestsStalled
        expr: wutong_fuse_stalled_requests > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "File operations on {{ $labels.instance }} take more than 5 s"
          description: "Run 'wutong info PATH' on a blocked file."
      - alert: WutongWritesFailing
        expr: increase(wutong_fuse_failed_writes_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "Writes or closes failed on {{ $labels.instance }}"
          description: "Its log names the files. Run 'wutong df'."
      - alert: WutongDiskNearlyFull
        expr: wutong_node_disk_used_bytes / wutong_node_disk_capacity_bytes > 0.85
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is over 85% full"
          description: "Delete files, or join nodes with disks."
      - alert: WutongCorruptBlocks
        expr: increase(wutong_store_damaged_reads_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A disk of {{ $labels.instance }} has unreadable sectors or wrong checksums"
          description: "Check the device, and run 'wutong fsck --data'."
