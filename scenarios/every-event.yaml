# Most kinds of event, on a small cluster, as a test of the lab itself. About a minute.
nodes: 8
racks: 4
queues: 100
rate: 300
connections: 32
probe_every: 2s
repair_after: 5s
backlog: {bytes: 8MB, queues: 10, largest: 4MB}
warm_up: 1s
steady: 2s
timeout: 1m
events:
  - {do: drain, nodes: [r4]}
  - {do: await-done}
  - {do: undrain, nodes: [r4]}
  - {do: await-done}
  - {do: cut, nodes: [busiest-leader]}
  - {do: await-repair}
  - {do: heal}
  - {do: await-done}
  - {do: cut, nodes: [n1], to: [n2, n3]}
  - {after: 3s, do: heal}
  - {do: rolling-restart, nodes: [all]}
  - {do: restart, nodes: [all]}
  - {do: await-confirms}
  - {do: wipe, nodes: [n5]}
  - {after: 1s, do: start, nodes: [n5]}
  - {do: await-done}
  - {do: pause, nodes: [metadata-leader]}
  - {after: 3s, do: resume, nodes: [down]}
  - {do: add, count: 2}
