# The full peak of traffic.
nodes: 48
racks: 6
queues: 12000
rate: 60000
connections: 960
steady: 20s
at_most: {before_p99_ms: 20}
at_least: {before_rate: 60000}
