# A million queues on 48 nodes, so 62,500 copies each, and all lose power. 10,000 queues are in use. It needs a machine with 64 GiB.
nodes: 48
racks: 6
queues: 10000
unused_queues: 990000
busy_queues: 1000
args: [--memory-limit, 16GiB]
rate: 3000
connections: 480
probe_every: 120s
imported: true
warm_up: 15s
steady: 4s
timeout: 5m
events:
  - {do: power-cut, nodes: [all]}
  - {do: start, nodes: [all]}
  - {do: await-confirms}
at_most: {all_confirm_s: 5}
