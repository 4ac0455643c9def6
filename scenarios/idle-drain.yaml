# Six nodes hold 60,000 copies each, and one is retired. 600 queues are busy, and the others have no client.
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
  - {do: drain, nodes: [n6]}
at_most: {done_s: 3, idle_bytes_per_copy: 1000, during_staying_nacks: 0}
