# 100,000 queues: every node is killed and restarted.
nodes: 48
racks: 6
queues: 100000
rate: 12000
connections: 960
probe_every: 60s
events:
  - {do: restart, nodes: [all]}
  - {do: await-confirms}
at_most: {all_confirm_s: 30}
