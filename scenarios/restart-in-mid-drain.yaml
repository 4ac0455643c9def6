# Six nodes hold 30,000 copies each. One is retired, and one that stays is killed and restarted in the middle of that.
nodes: 6
racks: 6
queues: 6000
unused_queues: 54000
busy_queues: 600
rate: 3000
connections: 240
probe_every: 60s
imported: true
warm_up: 15s
steady: 5s
settle: 3s
events:
  - {do: drain, nodes: [r6]}
  - {after: 400ms, do: restart, nodes: [n4]}
at_most: {done_s: 10}
