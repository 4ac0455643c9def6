# Three nodes hold 62,500 copies each, and one falls silent. A tenth of the queues have a consumer, and 1% are busy.
nodes: 3
racks: 3
queues: 6250
unused_queues: 56250
busy_queues: 625
rate: 3000
connections: 240
probe_every: 30s
steady: 4s
events:
  - {do: pause, nodes: [busiest-leader]}
  - {do: observe, for: 6s, as: silent}
  - {do: resume, nodes: [down]}
at_most: {during_majority_stall_ms: 1500}
