# Nine nodes hold 30,000 copies each, and two racks replace each other in turn. Each drain meets another fault, at a random moment.
nodes: 9
racks: 5
queues: 9000
unused_queues: 81000
busy_queues: 900
rate: 3000
connections: 180
probe_every: 60s
imported: true
warm_up: 3s
steady: 5s
settle: 1s
events:
  - {do: copy-disk, nodes: [any-r4-a]}
  - {do: drain, nodes: [r4], after: 1s}
  - {do: old-disk, nodes: [any-r4-a], jitter: 1s}
  - {do: start, nodes: [any-r4-a], jitter: 4s}
  - {do: await-done}
  - {do: undrain, nodes: [r4]}
  - {do: drain, nodes: [r3]}
  - {do: power-cut, nodes: [r4], jitter: 1s}
  - {do: start, nodes: [r4], jitter: 4s}
  - {do: await-done}
  - {do: undrain, nodes: [r3]}
  - {do: drain, nodes: [r4]}
  - {do: kill, nodes: [metadata-leader], jitter: 1s}
  - {do: start, nodes: [down], jitter: 4s}
  - {do: await-done}
  - {do: undrain, nodes: [r4]}
  - {do: drain, nodes: [r3]}
  - {do: cut, nodes: [any-r4-b], jitter: 1s}
  - {do: heal, after: 1s, jitter: 5s}
  - {do: await-done}
  - {do: undrain, nodes: [r3]}
  - {do: drain, nodes: [r4]}
  - {do: wipe, nodes: [any-a], jitter: 1s}
  - {do: start, nodes: [any-a], jitter: 4s}
at_most: {done_after_heal_s: 10}
