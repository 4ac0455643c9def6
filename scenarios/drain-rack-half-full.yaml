# Retire a rack whose cluster is half full of uneven backlogs. It is meant for 48 machines with
# 8 GiB each: give it to `drover-lab load --scenario`. On one machine it needs 200 GB of disk.
nodes: 48
racks: 6
disks: [8GiB]
queues: 12000
rate: 12000
connections: 960
backlog: {bytes: 60GB, queues: 2000, largest: 1GB, fixed: true}
timeout: 15m
settle: 10s
events:
  - {do: drain, nodes: [r6]}
at_most:
  connections_blocked: 0
  fullest_over_points: 10
  moved_over_needed: 1.2
