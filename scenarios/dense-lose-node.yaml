# Three nodes hold 30,000 copies each, and one falls silent. Each queue has a consumer, and most are idle.
nodes: 3
racks: 3
queues: 30000
rate: 3000
connections: 240
probe_every: 30s
steady: 4s
events:
  - {do: pause, nodes: [busiest-leader]}
  - {do: observe, for: 6s, as: silent}
  - {do: resume, nodes: [down]}
at_most: {during_majority_stall_ms: 1500}
