# A third of the nodes have a third of the others' disk. Uneven backlogs fill the cluster to 60%
# at 300 MB/s, and then a rack is retired. Needs drover-faults, and about 50 GB of disk.
nodes: 18
racks: 6
disks: [4500MB, 4500MB, 1500MB]
queues: 1800
size: 16KiB
rate: 1000
connections: 144
backlog: {bytes: 11.6GB, queues: 300, rate: 300MB, fixed: true}
steady: 5s
settle: 10s
events:
  - {do: drain, nodes: [r6]}
at_most:
  connections_blocked: 0
  filled_fullest_over_points: 10
  fullest_over_points: 10
  moved_over_needed: 1.2
