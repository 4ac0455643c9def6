# Alert rules for Drover. Scrape /metrics of every node in a job named "drover".
#
# Only the metadata leader exports the cluster's metrics. The rules aggregate
# "instance" away, so that a change of leader does not restart their clocks.
groups:
  - name: drover
    rules:
      - alert: DroverNoMetadataLeader
        expr: max by (job) (drover_metadata_leader) == 0 or count by (job) (up{job="drover"}) unless count by (job) (drover_cluster_converged)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No node reports that it leads the metadata
          description: Declarations, drains and repairs wait, and most other Drover alerts are blind. Bring back a majority of the metadata voters.

      - alert: DroverQueuesBlocked
        expr: max by (job) (drover_cluster_queues_blocked) > 0 unless max by (job) (drover_cluster_moves_paused) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} queues cannot go on by themselves"
          description: "`drover status` names them, with the cause and the remedy."

      - alert: DroverRepairHeld
        expr: max by (job) (drover_cluster_repair_held) == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: So many nodes are down that automatic repair is holding back
          description: Bring them back, or `drover drain` those that are gone for good.

      - alert: DroverPublishesNacked
        expr: sum by (job) (rate(drover_messages_nacked_total[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Publishes are being refused
          description: A queue has no majority, or is at a length limit that rejects. See `drover queues --troubled`.

      - alert: DroverNodeDown
        expr: >-
          max by (job, node, rack) (drover_cluster_node_live) == 0
          and max by (job, node, rack) (drover_cluster_node_active) == 1
          unless max by (job, node, rack) (drover_cluster_node_maintenance) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} in rack {{ $labels.rack }} is down"
          description: "Its copies are replaced after --repair-after. If it will not return, run `drover drain {{ $labels.node }}`."

      - alert: DroverNodeUnresponsive
        expr: drover_responsive == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is running, but its event loop does not answer"
          description: Save /debug/pprof/goroutine?debug=2, then restart it.

      - alert: DroverMaintenanceForgotten
        expr: max by (job, node) (drover_cluster_node_maintenance) == 1
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} has been in maintenance for two hours"
          description: "Its copies are not repaired meanwhile. Run `drover maintenance off {{ $labels.node }}`, or drain it."

      - alert: DroverMovesStalled
        expr: >-
          max by (job) (drover_cluster_moves_pending + drover_cluster_moves_running) > 0
          and sum by (job) (increase(drover_member_changes_total[10m])) == 0
          and sum by (job) (increase(drover_snapshot_received_bytes_total[10m])) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} queues should move, and nothing has moved for ten minutes"
          description: "`drover status` says why. If moves are paused, repairs wait too."

      - alert: DroverNodeCutOff
        expr: drover_cut_off == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot reach its cluster, and turns clients away"
          description: Look at the network between it and the other nodes. It reopens by itself.

      - alert: DroverDiskLow
        expr: drover_disk_free_bytes / drover_disk_size_bytes < 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk left"
          description: Consume or purge backlogs, or add nodes.

      - alert: DroverDiskFull
        expr: max by (job, node) (drover_cluster_node_full) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Node {{ $labels.node }} is nearly full, and holds publishers back"
          description: Consume or purge backlogs, enlarge the disk, or add nodes.

      - alert: DroverConfirmsSlow
        expr: drover_confirm_p99_seconds > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Confirms through {{ $labels.instance }} take {{ $value | humanizeDuration }} at the 99th percentile"
          description: Look at the disks' sync times. During a move, `drover moves limit` trades its speed for latency.
