# Declaring, the idle cost, and undisturbed latency at the customer's size.
nodes: 48
racks: 6
queues: 12000
rate: 12000
connections: 960
idle: 10s
steady: 20s
at_most: {declare_s: 10, idle_cores: 1, idle_rss_mib: 4096, before_p99_ms: 10, before_delivery_p99_ms: 20}
