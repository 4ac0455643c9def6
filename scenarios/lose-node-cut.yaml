# One node is cut off, and nobody does anything about it. Takes the 60 s of grace and more.
nodes: 48
racks: 6
queues: 12000
rate: 12000
connections: 960
probe_every: 2s
events:
  - {do: cut, nodes: [busiest-leader]}
  - {do: await-repair}
at_most: {during_majority_stall_ms: 2000, during_leader_alive_worst5s_p99_ms: 20, repair_after_grace_s: 10, balance: 1.15}
