# Fill three nodes with 10 million messages of 1 KiB, then empty them. Needs about 35 GB of disk.
# fill_rate and empty_rate should be at least half the rate of saturate-1-queue.
nodes: 3
racks: 3
queues: 1
backlog: {bytes: 10240MB, queues: 1}
rate: 100
connections: 12
publishers: 6
consumers: 6
prefetch: 2048
steady: 3s
at_most: {backlog_bytes_per_copy: 64}
at_least: {fill_rate: 84000, empty_rate: 84000}
