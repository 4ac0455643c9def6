# As dense-drain-churn.yaml, but a node that stays restarts in mid-drain.
nodes: 6
racks: 6
queues: 120000
busy_queues: 1200
rate: 6000
connections: 240
probe_every: 240s
imported: true
warm_up: 30s
steady: 5s
events:
  - {do: drain, nodes: [r6]}
  - {do: restart, nodes: [n2], after: 500ms}
at_most: {done_s: 20}
