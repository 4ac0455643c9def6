# The headline workload. It is meant for 48 machines: give it to `drover-lab load --scenario`
# on several client machines, and play the events by hand. On one machine it needs 90 GB of disk.
# Add --set faults.sync_delay_ms=5 for slow disks.
nodes: 48
racks: 6
queues: 12000
rate: 60000
large_size: 1MiB
large_one_in: 10000
connections: 10000
backlog: {bytes: 25GB, queues: 2000, largest: 1GB}
steady: 20s
events:
  - {do: kill, nodes: ["r6:2"]}
  - {do: pause, nodes: [partner]}
  - {do: drain, nodes: [r6]}
  - {do: await-majority}
  - {do: resume, nodes: [partner]}
at_most: {majority_done_s: 60, balance: 1.15}
