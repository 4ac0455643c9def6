# replace-deep with a leaver that is dead, so that the nodes which serve the clients also send the bytes.
nodes: 3
racks: 3
own_cores: 6
args: [--cells, 4, --memory-limit, 16GiB]
queues: 200
rate: 4000
backlog: {bytes: 4GB, queues: 12, largest: 1GB, size: 16KiB, fixed: true}
events:
  - {do: kill, nodes: [n3]}
  - {do: add, rack: r3}
  - {do: await-joined}
  - {do: drain, nodes: [n3]}
at_most: {p99_over_steady: 2}
