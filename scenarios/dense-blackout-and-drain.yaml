# As dense-blackout.yaml, and a rack is drained three seconds after the start.
nodes: 6
racks: 6
queues: 18000
unused_queues: 90000
busy_queues: 100
rate: 500
connections: 240
probe_every: 36s
imported: true
warm_up: 8s
steady: 4s
events:
  - {do: power-cut, nodes: [all]}
  - {do: start, nodes: [all]}
  - {do: drain, nodes: [r6], after: 3s}
at_most: {done_s: 10}
