# One zone of three falls silent. A fourth zone is started, one of its machines hangs, and the lost zone is drained.
nodes: 12
racks: 6
zones: 3
zone_round_trip: 2ms
queues: 1000
rate: 4000
connections: 120
probe_every: 1s
events:
  - {do: pause, nodes: [z3]}
  - {after: 10s, do: add, count: 4, rack: z4/r7}
  - {after: 1s, do: pause, nodes: ["z4:1"]}
  - {do: drain, nodes: [z3]}
at_most: {during_majority_stall_ms: 3000}
