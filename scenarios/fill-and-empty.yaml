# A backlog of 200 MiB is emptied and filled again every 15 s, for ten minutes. No copy should move.
nodes: 12
racks: 4
queues: 600
rate: 1000
connections: 48
backlog: {bytes: 200MiB, queues: 4, size: 16KiB, fixed: true, untimed: true}
events:
  - {do: cycle, every: 15s, for: 10m, pace: 60MiB}
at_most: {cycle_member_changes: 0}
