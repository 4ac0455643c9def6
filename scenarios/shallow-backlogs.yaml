# 5.5 million small messages in 2,750 queues, each too short to be spilled for its own size,
# on nodes that may use 512 MiB. No publisher should be blocked.
nodes: 3
racks: 3
args: [--memory-limit, 512MiB]
queues: 2750
size: 28
rate: 0
probe_every: 60s
connections: 48
backlog: {bytes: 154MB, queues: 2750, even: true}
at_most: {connections_blocked: 0, peak_node_rss_mib: 512}
