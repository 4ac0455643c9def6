# Quiet queues with consumers move on shelves, while one node is killed, one loses power and one pauses. A fifth of them hold a few messages.
nodes: 8
racks: 4
queues: 3000
rate: 200
connections: 48
backlog: {bytes: 2MiB, queues: 600, even: true, fixed: true}
steady: 4s
events:
  - {do: drain, nodes: [r4]}
  - {do: restart, nodes: [n2], after: 400ms}
  - {do: await-done}
  - {do: undrain, nodes: [r4]}
  - {do: drain, nodes: [r3]}
  - {do: power-cut, nodes: [n4], after: 400ms}
  - {do: start, nodes: [n4], after: 1s}
  - {do: await-done}
  - {do: undrain, nodes: [r3]}
  - {do: drain, nodes: [r2]}
  - {do: pause, nodes: [n6], after: 300ms}
  - {do: resume, nodes: [n6], after: 3s}
at_most: {done_s: 120}
