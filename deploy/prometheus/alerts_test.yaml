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
