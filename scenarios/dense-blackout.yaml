# Six nodes hold 54,000 copies each, and all lose power. A sixth of the queues have a consumer, and half of the publishes wake an idle queue.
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
settle: 5s
at_most: {usual_after_s: 3}
