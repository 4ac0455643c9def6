# As drain-rack-many-backlogs, but two of the leavers fall silent at the moment of the drain.
nodes: 48
racks: 6
queues: 12000
rate: 12000
connections: 960
backlog: {bytes: 1500MB, queues: 3000, largest: 100MB}
events:
  - {do: pause, nodes: ["r6:2"]}
  - {do: drain, nodes: [r6]}
at_most:
  done_s: 3
  p99_over_steady: 2
  balance: 1.15
  during_with_leader_nacks: 0
