# As idle-drain.yaml, but the node falls silent as it is retired.
nodes: 6
racks: 6
queues: 600
unused_queues: 119400
rate: 2000
connections: 60
probe_every: 60s
imported: true
idle: 15s
steady: 5s
events:
  - {do: pause, nodes: [n6]}
  - {do: drain, nodes: [n6]}
at_most: {done_s: 3}
