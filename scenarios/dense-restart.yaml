# Three nodes hold 62,500 copies each, and all are killed and restarted. A tenth of the queues have a consumer, and 1% are busy.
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
  - {do: restart, nodes: [all]}
  - {do: await-confirms}
at_most: {all_confirm_s: 5}
