# Consume nine tenths of 300 uneven backlogs, and measure the disks 30 s later.
# Needs about 20 GB of disk. With --set events.0.share=1 it consumes them all.
nodes: 3
racks: 3
queues: 750
rate: 1000
backlog: {bytes: 5GB, queues: 300, largest: 1GB, fixed: true}
steady: 3s
events:
  - {do: consume, share: 0.9}
  - {do: await-consumed}
  - {after: 30s, do: measure-disk}
at_most: {disk_allowance_mb: 256}
