# promtool test rules deploy/prometheus/alerts_test.yaml
rule_files: [alerts.yaml]
tests:
  - name: a change of metadata leader does not hide blocked queues
    interval: 30s
    input_series:
      - {series: 'drover_cluster_queues_blocked{job="drover", instance="a"}', values: "3 3 stale"}
      - {series: 'drover_cluster_queues_blocked{job="drover", instance="b"}', values: "_ _ 3 3"}
    promql_expr_test:
      - expr: count(ALERTS{alertname="DroverQueuesBlocked", alertstate="firing"})
        eval_time: 1m
        exp_samples: [{labels: "{}", value: 1}]

  - name: only a node that should be running is missed
    input_series:
      - {series: 'drover_cluster_node_live{job="drover", node="dead", rack="r"}', values: "0x5"}
      - {series: 'drover_cluster_node_active{job="drover", node="dead", rack="r"}', values: "1x5"}
      - {series: 'drover_cluster_node_live{job="drover", node="drained", rack="r"}', values: "0x5"}
      - {series: 'drover_cluster_node_active{job="drover", node="drained", rack="r"}', values: "0x5"}
    promql_expr_test:
      - expr: count by (node) (ALERTS{alertname="DroverNodeDown", alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{node="dead"}', value: 1}]

  - name: a cluster that says nothing at all is noticed
    input_series:
      - {series: 'up{job="drover", instance="a"}', values: "0x5"}
    promql_expr_test:
      - expr: count(ALERTS{alertname="DroverNoMetadataLeader", alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: "{}", value: 1}]

  - name: a backlog must be large, and go on growing
    interval: 1m
    input_series:
      - {series: 'drover_queue_messages_ready{job="queues", vhost="/", queue="growing"}', values: "2000+10x30"}
      - {series: 'drover_queue_messages_ready{job="queues", vhost="/", queue="small"}', values: "0+10x30"}
      - {series: 'drover_queue_messages_ready{job="queues", vhost="/", queue="shrinking"}', values: "9000-10x30"}
      - {series: 'drover_queue_messages_ready{job="queues", vhost="/", queue="one burst"}', values: "0x5 5000x25"}
    promql_expr_test:
      - expr: count by (queue) (ALERTS{alertname="DroverBacklogGrowing", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{labels: '{queue="growing"}', value: 1}]

  - name: a queue that is empty, or is read with basic.get, needs no consumer
    interval: 1m
    input_series:
      - {series: 'drover_queue_messages_ready{job="queues", vhost="/", queue="left"}', values: "3x20"}
      - {series: 'drover_queue_consumers{job="queues", vhost="/", queue="left"}', values: "0x20"}
      - {series: 'drover_queue_delivered_total{job="queues", vhost="/", queue="left"}', values: "7x20"}
      - {series: 'drover_queue_messages_ready{job="queues", vhost="/", queue="amq.delayed.later"}', values: "3x20"}
      - {series: 'drover_queue_consumers{job="queues", vhost="/", queue="amq.delayed.later"}', values: "0x20"}
      - {series: 'drover_queue_messages_ready{job="queues", vhost="/", queue="empty"}', values: "0x20"}
      - {series: 'drover_queue_consumers{job="queues", vhost="/", queue="empty"}', values: "0x20"}
      - {series: 'drover_queue_messages_ready{job="queues", vhost="/", queue="polled"}', values: "3x20"}
      - {series: 'drover_queue_consumers{job="queues", vhost="/", queue="polled"}', values: "0x20"}
      - {series: 'drover_queue_delivered_total{job="queues", vhost="/", queue="polled"}', values: "0+5x20"}
    promql_expr_test:
      - expr: count by (queue) (ALERTS{alertname="DroverQueueWithoutConsumers", alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{queue="left"}', value: 1}]

  - name: targets that vanish are noticed
    interval: 1m
    input_series:
      - {series: 'up{job="drover", instance="a"}', values: "1 stale"}
    promql_expr_test:
      - expr: count(ALERTS{alertname="DroverNoTargets", alertstate="firing"})
        eval_time: 4m
        exp_samples: [{labels: "{}", value: 1}]

  - name: drops are noticed, unless they were asked for or a node has only restarted
    interval: 1m
    input_series:
      - {series: 'drover_messages_dropped_total{job="drover", instance="a", reason="unroutable"}', values: "0x10 3x10"}
      - {series: 'drover_messages_dropped_total{job="drover", instance="a", reason="purged"}', values: "0x10 3x10"}
      - {series: 'drover_messages_dropped_total{job="drover", instance="a", reason="expired"}', values: "9x10 0x10"}
    promql_expr_test:
      - expr: count by (reason) (ALERTS{alertname="DroverMessagesDropped", alertstate="firing"})
        eval_time: 13m
        exp_samples: [{labels: '{reason="unroutable"}', value: 1}]
