# The idle cost of a node that holds 750 copies. It should be within 1.5x at 48, 250 and 1,000 nodes.
nodes: 1000
racks: 10
queues: 250000
rate: 1000
connections: 2000
probe_every: 60s
idle: 20s
steady: 3s
at_most: {idle_node_cores: 0.02, status_ms: 1000}
