# The traffic of cell.yaml, beside all that a whole node of the target holds: 62,500 copies and 4,000 connections on each.
# Its p99 counts only if the steady period holds three garbage collections on every node.
nodes: 3
racks: 3
queues: 20000
unused_queues: 42500
rate: 10000
zipf: 1.1
connections: 12000
prefetch: 4096
probe_every: 600s
gomaxprocs: 3
warm_up: 15s
steady: 30s
settle: 0s
at_most: {before_p99_ms: 10, before_worst5s_p99_ms: 15, before_delivery_p99_ms: 30}
at_least: {steady_collections: 3}
