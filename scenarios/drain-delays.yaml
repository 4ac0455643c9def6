# Drain a node while nearly every message passes through a delay queue. About 20 seconds.
nodes: 6
racks: 1
queues: 1
delays: 60
rate: 3000
zipf: 0.5
steady: 5s
events:
  - {do: drain, nodes: [n2]}
at_most:
  during_staying_nacks: 0
