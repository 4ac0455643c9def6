# Nine nodes hold 30,000 copies each, and a rack of two is retired. In the middle of that, one node that stays comes back on an old disk,
# and another is paused. The nodes and the moments are drawn at random.
nodes: 9
racks: 5
queues: 9000
unused_queues: 81000
busy_queues: 900
rate: 3000
connections: 180
probe_every: 60s
imported: true
warm_up: 5s
steady: 5s
settle: 1s
events:
  - {do: copy-disk, nodes: [any-a]}
  - {do: drain, nodes: [r4], after: 3s}
  - {do: old-disk, nodes: [any-a], after: 200ms, jitter: 1s}
  - {do: start, nodes: [any-a], jitter: 1s}
  - {do: pause, nodes: [any-b], jitter: 2s}
  - {do: resume, nodes: [any-b], after: 3s, jitter: 5s}
at_most: {done_after_heal_s: 10, during_majority_max_ms: 2000}
