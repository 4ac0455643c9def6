# The small drain with a dead and a paused node, on enough machines for their cells to share links. About 40 seconds.
nodes: 9
racks: 9
args: [--cells, "3"]
queues: 400
rate: 1000
connections: 72
probe_every: 2s
large_size: 1MB
large_one_in: 500
backlog: {bytes: 8MB, queues: 10, largest: 4MB}
warm_up: 1s
steady: 5s
timeout: 1m
events:
  - {do: pause, nodes: [r7]}
  - {after: 5s, do: resume, nodes: [r7]}
  - {after: 2s, do: kill, nodes: [r8]}
  - {after: 1s, do: drain, nodes: [r8, r9]}
