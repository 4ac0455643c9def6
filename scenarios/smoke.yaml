# A small drain with a dead node, for any machine. About 15 seconds.
nodes: 8
racks: 4
queues: 200
rate: 500
connections: 32
probe_every: 2s
backlog: {bytes: 8MB, queues: 10, largest: 4MB}
warm_up: 1s
steady: 3s
timeout: 1m
events:
  - {do: kill, nodes: ["r4:1"]}
  - {after: 1s, do: drain, nodes: [r4]}
