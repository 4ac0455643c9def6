# Retire a rack, which leaves the others 85% full. Needs drover-faults, and about 30 GB of disk.
nodes: 12
racks: 6
disks: [3GB]
queues: 1200
size: 16KiB
rate: 1000
connections: 96
backlog: {bytes: 8.1GB, queues: 300, fixed: true}
steady: 5s
settle: 10s
events:
  - {do: drain, nodes: [r6]}
at_least:
  cluster_percent: 85
at_most:
  connections_blocked: 0
  fullest_over_points: 10
  moved_over_needed: 1.2
