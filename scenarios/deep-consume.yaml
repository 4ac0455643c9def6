# Consume a backlog of 5 GB at full speed, beside 1,000 other queues. Needs about 20 GB of disk.
nodes: 6
racks: 3
queues: 1000
rate: 6000
connections: 120
prefetch: 1024
backlog: {bytes: 5GB, queues: 1, fixed: true}
events:
  - {do: consume}
  - {do: await-consumed}
at_most: {p99_over_steady: 2}
