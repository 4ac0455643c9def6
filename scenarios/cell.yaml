# One cell's share of the target, on each of three nodes: 21,000 copies, 3,333 publishes a second and 1,333 connections.
# Its p99 counts only if the steady period holds three garbage collections on every node.
nodes: 3
racks: 3
queues: 20000
unused_queues: 1000
rate: 10000
zipf: 1.1
connections: 4000
prefetch: 4096
probe_every: 600s
gomaxprocs: 3
warm_up: 15s
steady: 30s
settle: 0s
at_most: {before_p99_ms: 10, before_worst5s_p99_ms: 15, before_delivery_p99_ms: 30, cpu_us_per_msg: 190, garbage_kb_per_msg: 6}
at_least: {steady_collections: 3}
