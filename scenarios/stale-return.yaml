# A node is away while a backlog turns over, and returns to a disk that is 85% full. The old backlog
# and the new would not fit together. Another node's death then shows that the copy is whole. Needs drover-faults.
nodes: 3
racks: 3
disks: [1000MiB]
repair_after: 10m
queues: 20
rate: 200
backlog: {bytes: 150MiB, queues: 1, size: 16KiB, fixed: true}
steady: 5s
timeout: 2m
events:
  - {do: kill, nodes: [n3]}
  - {do: occupy, nodes: [n3], share: 0.85}
  - {do: keep, share: 1}
  - {do: refill, share: 1.2, pace: 40MiB}
  - {do: await-consumed}
  - {after: 5s, do: start, nodes: [n3]}
  - {do: await-whole, nodes: [n3]}
  - {do: kill, nodes: [n2]}
  - {do: await-confirms}
  - {do: start, nodes: [n2]}
at_most: {whole_less_twice_raw_s: 5, connections_blocked: 0}
