# As drain-rack-dead.yaml, with 100,000 queues.
nodes: 48
racks: 6
queues: 100000
rate: 12000
connections: 960
probe_every: 60s
idle: 10s
events:
  - {do: pause, nodes: ["r6:2"]}
  - {do: pause, nodes: [partner]}
  - {do: drain, nodes: [r6]}
  - {do: await-majority}
  - {do: resume, nodes: [partner]}
at_most: {majority_done_s: 15, balance: 1.15, during_with_leader_nacks: 0}
