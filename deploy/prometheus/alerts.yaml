# Alert rules for Drover. Scrape /metrics of every node in a job named "drover".
# The rules about single queues also need /metrics/queues: see docs/operations.md.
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

      - alert: DroverNoTargets
        expr: absent(up{job="drover"})
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Prometheus knows of no Drover node
          description: Every other Drover alert is blind. Check the discovery of targets, and the job's name.

      - alert: DroverQueuesBlocked
        expr: max by (job) (drover_cluster_queues_blocked) > 0 unless max by (job) (drover_cluster_moves_paused) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} queues cannot go on by themselves"
          description: "`drover status` names them, with the cause and the remedy."

      # Purges, deletes, the end of a temporary queue and de-duplication drop messages on purpose, and are left out.
      # If your applications rely on a TTL or a length limit, or publish to topics that nobody may have bound, silence that reason.
      - alert: DroverMessagesDropped
        expr: sum by (job, reason) (increase(drover_messages_dropped_total{reason!~"purged|queue_deleted|queue_ended|duplicate"}[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Messages are being dropped: {{ $labels.reason }}"
          description: "`drover drops` names the queue or exchange, and the client."
          runbook: docs/runbooks/missing-messages.md

      - alert: DroverPublishesNacked
        expr: sum by (job) (rate(drover_messages_nacked_total[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Publishes are being refused
          description: A queue has no majority, or is at a length limit that rejects. See `drover queues --troubled`.

      - alert: DroverNodeDown
        expr: >-
          max by (job, node, zone, rack) (drover_cluster_node_live) == 0
          and max by (job, node, zone, rack) (drover_cluster_node_active) == 1
          unless max by (job, node, zone, rack) (drover_cluster_node_maintenance) == 1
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
          max by (job) (drover_cluster_moves_pending + drover_cluster_moves_running + (drover_cluster_queues_unchecked or 0 * drover_cluster_moves_running)) > 0
          and sum by (job) (increase(drover_member_changes_total[10m])) == 0
          and sum by (job) (increase(drover_snapshot_received_bytes_total[10m])) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} queues should move or be checked, and nothing has moved for ten minutes"
          description: "`drover status` says why. If moves are paused, repairs wait too."

      - alert: DroverDiskLow
        expr: drover_disk_free_bytes / drover_disk_size_bytes < 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk left"
          description: Consume or purge backlogs, or add nodes.

      - alert: DroverConfirmsSlow
        expr: histogram_quantile(0.99, rate(drover_confirm_seconds_bucket[5m])) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Confirms through {{ $labels.instance }} take {{ $value | humanizeDuration }} at the 99th percentile"
          description: drover_stage_seconds shows where the time goes. During a move, `drover moves pace gentle` trades its speed for latency.

  # These need /metrics/queues, which docs/operations.md shows how to scrape. Without it they are silent.
  # Messages in the queue of a delayed exchange are meant to wait.
  - name: drover-queues
    rules:
      - alert: DroverBacklogGrowing
        expr: >-
          max by (job, vhost, queue) (drover_queue_messages_ready{queue!~"amq[.]delayed[.].*"}) > 1000
          and max by (job, vhost, queue) (deriv(drover_queue_messages_ready[10m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Queue {{ $labels.queue }} in vhost {{ $labels.vhost }} has {{ $value }} messages waiting, and has been growing for 15 minutes"
          description: Its consumers do not keep up. `drover consumers QUEUE` shows them, and `drover peek QUEUE` what is waiting.

      - alert: DroverQueueWithoutConsumers
        expr: >-
          max by (job, vhost, queue) (drover_queue_messages_ready{queue!~"amq[.]delayed[.].*|mqtt-subscription-.*qos1"}) > 0
          and max by (job, vhost, queue) (drover_queue_consumers) == 0
          unless max by (job, vhost, queue) (increase(drover_queue_delivered_total[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Queue {{ $labels.queue }} in vhost {{ $labels.vhost }} has {{ $value }} messages waiting, and nobody takes them"
          description: Start its consumers. If messages are meant to wait there, as for a delay, leave its name out of this rule.

  # One rule for each warning in /v1/status, in order of code. docs/runbooks/warnings.md says what to do.
  - name: drover-warnings
    rules:
      - alert: DroverBindingsLost
        expr: max by (job) (drover_warning{code="bindings_lost"}) == 1
        for: 30s
        labels: {severity: warning}
        annotations: {summary: "Some queues were taken back without their bindings", runbook: "docs/runbooks/warnings.md#bindings_lost"}

      - alert: DroverCertificateExpiring
        expr: drover_warning{code="certificate_expiring"} == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The TLS certificate of {{ $labels.instance }} is about to expire", runbook: "docs/runbooks/warnings.md#certificate_expiring"}

      - alert: DroverClientsRefused
        expr: drover_warning{code="clients_refused"} == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "A limit keeps refusing clients on {{ $labels.instance }}", runbook: "docs/runbooks/warnings.md#clients_refused"}

      - alert: DroverClockSkew
        expr: max by (job) (drover_warning{code="clock_skew"}) == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "A node's clock differs from the cluster's by more than 2 s", runbook: "docs/runbooks/warnings.md#clock_skew"}

      - alert: DroverCopiesDiverged
        expr: drover_warning{code="copies_diverged"} == 1
        labels: {severity: warning}
        annotations: {summary: "Copies on {{ $labels.instance }} hold a history that their queues do not", runbook: "docs/runbooks/warnings.md#copies_diverged"}

      - alert: DroverCopiesFewer
        expr: max by (job) (drover_warning{code="copies_fewer"}) == 1
        for: 15m
        labels: {severity: info}
        annotations: {summary: "Some queues have fewer copies than they were declared with", runbook: "docs/runbooks/warnings.md#copies_fewer"}

      - alert: DroverCopiesLagging
        expr: drover_warning{code="copies_lagging"} == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Copies on a live node do not keep up with their leaders", runbook: "docs/runbooks/warnings.md#copies_lagging"}

      - alert: DroverCopiesMissing
        expr: max by (job) (drover_warning{code="copies_missing"}) == 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Some queues have been short of a copy for a long time", runbook: "docs/runbooks/warnings.md#copies_missing"}

      - alert: DroverCopiesWaiting
        expr: drover_warning{code="copies_waiting"} == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Copies on {{ $labels.instance }} cannot rejoin until a silent node returns", runbook: "docs/runbooks/warnings.md#copies_waiting"}

      - alert: DroverNodeCutOff
        expr: drover_warning{code="cut_off"} == 1
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot reach its cluster, and turns clients away", runbook: "docs/runbooks/warnings.md#cut_off"}

      - alert: DroverDamageUnrepaired
        expr: drover_warning{code="damage_unrepaired"} == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has damaged data of which it can get no sound copy", runbook: "docs/runbooks/warnings.md#damage_unrepaired"}

      - alert: DroverDiskFailing
        expr: drover_warning{code="disk_failing"} == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.instance }} is failing", runbook: "docs/runbooks/warnings.md#disk_failing"}

      - alert: DroverDiskFull
        expr: drover_warning{code="disk_full"} == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The disk of {{ $labels.instance }} takes no more messages or copies", runbook: "docs/runbooks/warnings.md#disk_full"}

      - alert: DroverDiskSlow
        expr: max by (job) (drover_warning{code="disk_slow"}) == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A disk is far slower than the others", runbook: "docs/runbooks/warnings.md#disk_slow"}

      - alert: DroverImportUnfinished
        expr: max by (job) (drover_warning{code="import_unfinished"}) == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "An import of definitions has not finished, and holds a vhost", runbook: "docs/runbooks/warnings.md#import_unfinished"}

      - alert: DroverQueuesClosed
        expr: max by (job) (drover_warning{code="queues_closed"}) == 1
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "A deleted queue still owes dead letters or held messages", runbook: "docs/runbooks/warnings.md#queues_closed"}

      - alert: DroverRestoreUnfinished
        expr: max by (job) (drover_warning{code="restore_unfinished"}) == 1
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "A restore has not finished, and holds its queues still", runbook: "docs/runbooks/warnings.md#restore_unfinished"}

      - alert: DroverKeysHeldUp
        expr: drover_warning{code="keys_held_up"} == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "On {{ $labels.instance }}, busy keys hold up other keys for want of memory", runbook: "docs/runbooks/warnings.md#keys_held_up"}

      - alert: DroverLinkBroken
        expr: drover_warning{code="link_broken"} == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} reaches some nodes only through another", runbook: "docs/runbooks/warnings.md#link_broken"}

      - alert: DroverLinksSlow
        expr: drover_warning{code="links_slow"} == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The network link of {{ $labels.instance }} is lossy, capped or full", runbook: "docs/runbooks/warnings.md#links_slow"}

      - alert: DroverMemoryLow
        expr: drover_warning{code="memory_low"} == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} is close to its memory limit", runbook: "docs/runbooks/warnings.md#memory_low"}

      - alert: DroverMetadataVotersFew
        expr: max by (job) (drover_warning{code="metadata_voters_few"}) == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The metadata has too few voters for a cluster of this size", runbook: "docs/runbooks/warnings.md#metadata_voters_few"}

      - alert: DroverMovesBlocked
        expr: max by (job) (drover_warning{code="moves_blocked"}) == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Some moves or repairs cannot go on", runbook: "docs/runbooks/warnings.md#moves_blocked"}

      - alert: DroverNodeWithoutMetadata
        expr: drover_warning{code="no_metadata"} == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} cannot reach a metadata leader", runbook: "docs/runbooks/warnings.md#no_metadata"}

      - alert: DroverNoNodeOpen
        expr: max by (job) (drover_warning{code="no_node_open"}) == 1
        labels: {severity: critical}
        annotations: {summary: "No node takes clients", runbook: "docs/runbooks/warnings.md#no_node_open"}

      - alert: DroverNoRoom
        expr: max by (job) (drover_warning{code="no_room"}) == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Some copies must move, and no node has room for them", runbook: "docs/runbooks/warnings.md#no_room"}

      - alert: DroverNodesDown
        expr: max by (job) (drover_warning{code="node_down"}) == 1
        for: 2m
        labels: {severity: info}
        annotations: {summary: "Nodes that should be running are down or frozen", runbook: "docs/runbooks/warnings.md#node_down"}

      - alert: DroverNodeFroze
        expr: drover_warning{code="node_frozen"} == 1
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} stood still for seconds", runbook: "docs/runbooks/warnings.md#node_frozen"}

      - alert: DroverNodeLossIrreparable
        expr: max by (job) (drover_warning{code="node_loss_irreparable"}) == 1
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "The cluster could not repair the loss of a node", runbook: "docs/runbooks/warnings.md#node_loss_irreparable"}

      - alert: DroverProviderUnreachable
        expr: drover_warning{code="provider_unreachable"} == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot fetch the keys of the single sign-on provider", runbook: "docs/runbooks/warnings.md#provider_unreachable"}

      - alert: DroverPublishersBlocked
        expr: drover_warning{code="publishers_blocked"} == 1
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "Publishers on {{ $labels.instance }} are blocked", runbook: "docs/runbooks/warnings.md#publishers_blocked"}

      - alert: DroverQuarantine
        expr: max by (job) (drover_warning{code="quarantine"}) == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Some dead letters could not be passed on", runbook: "docs/runbooks/warnings.md#quarantine"}

      - alert: DroverQueuesUnavailable
        expr: max by (job) (drover_warning{code="queues_unavailable"}) == 1
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "Some queues have no leader", runbook: "docs/runbooks/warnings.md#queues_unavailable"}

      - alert: DroverQueuesWrecked
        expr: max by (job) (drover_warning{code="queues_wrecked"}) == 1
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "Some messages are damaged on every copy", runbook: "docs/runbooks/warnings.md#queues_wrecked"}

      - alert: DroverRackLossIrreparable
        expr: max by (job) (drover_warning{code="rack_loss_irreparable"}) == 1
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "The cluster could not repair the loss of a rack", runbook: "docs/runbooks/warnings.md#rack_loss_irreparable"}

      - alert: DroverLogDropped
        expr: drover_warning{code="log_dropped"} == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot write its log, and drops lines", runbook: "docs/runbooks/warnings.md#log_dropped"}

      - alert: DroverReloadFailed
        expr: drover_warning{code="reload_failed"} == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} could not reload its certificate or secret", runbook: "docs/runbooks/warnings.md#reload_failed"}

      - alert: DroverRepairHeld
        expr: max by (job) (drover_warning{code="repair_held"}) == 1
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "So many nodes are down that automatic repair is holding back", runbook: "docs/runbooks/warnings.md#repair_held"}

      - alert: DroverSecretExposed
        expr: drover_warning{code="secret_exposed"} == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Anybody on {{ $labels.instance }} can read the cluster secret", runbook: "docs/runbooks/warnings.md#secret_exposed"}

      - alert: DroverSetAsideFiles
        expr: drover_warning{code="set_aside_files"} == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} keeps files that may be the only copy of some messages", runbook: "docs/runbooks/warnings.md#set_aside_files"}

      - alert: DroverSharedRacks
        expr: max by (job) (drover_warning{code="shared_racks"}) == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Some queues would lose their majority with one rack", runbook: "docs/runbooks/warnings.md#shared_racks"}

      - alert: DroverSharedZones
        expr: max by (job) (drover_warning{code="shared_zones"}) == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Some queues would lose their majority with one zone", runbook: "docs/runbooks/warnings.md#shared_zones"}

      - alert: DroverTwoHistories
        expr: max by (job) (drover_warning{code="two_histories"}) == 1
        labels: {severity: critical}
        annotations: {summary: "The cluster has two histories, and blocks publishers until an operator chooses one", runbook: "docs/runbooks/warnings.md#two_histories"}

      - alert: DroverVHostFull
        expr: max by (job) (drover_warning{code="vhost_full"}) == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "A vhost has reached its limit of stored bytes", runbook: "docs/runbooks/warnings.md#vhost_full"}

      - alert: DroverWrongRack
        expr: max by (job) (drover_warning{code="wrong_rack"}) == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "A node was started with another rack or zone than its own", runbook: "docs/runbooks/warnings.md#wrong_rack"}
