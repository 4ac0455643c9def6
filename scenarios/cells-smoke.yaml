# The small drain with a dead node, on machines of three cells. About 20 seconds.
nodes: 5
racks: 5
args: [--cells, "3"]
queues: 200
rate: 500
connections: 32
probe_every: 2s
backlog: {bytes: 8MB, queues: 10, largest: 4MB}
warm_up: 1s
steady: 3s
timeout: 1m
events:
  - {do: kill, nodes: [r4]}
  - {after: 1s, do: drain, nodes: [r4, r5]}
