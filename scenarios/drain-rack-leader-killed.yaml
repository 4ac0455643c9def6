# The metadata leader is killed mid-drain. The target is 5 s more than drain-rack takes.
nodes: 48
racks: 6
queues: 12000
rate: 12000
connections: 960
events:
  - {do: drain, nodes: [r6]}
  - {after: 700ms, do: kill, nodes: [metadata-leader]}
at_most: {done_s: 15}
