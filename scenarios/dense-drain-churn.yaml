# Six nodes hold 60,000 copies each, and one is retired. Every queue has a consumer, and 500 of them get their next message in each second.
nodes: 6
racks: 6
queues: 120000
busy_queues: 1200
rate: 6000
connections: 240
probe_every: 240s
imported: true
warm_up: 30s
steady: 5s
events:
  - {do: drain, nodes: [r6]}
at_most: {done_s: 3, during_staying_stall_ms: 1000, during_staying_nacks: 0}
