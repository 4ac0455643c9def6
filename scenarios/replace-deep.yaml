# Replace one of three machines, which hold 4 GB in a few deep queues, while other queues are busy. Each node has cores of its own,
# so it needs 30 cores, and 16 GB. With `--dir /dev/shm` the nodes share no disk either. `--set rate=0 --set probe_every=0s` takes the load away.
nodes: 3
racks: 3
own_cores: 6
args: [--cells, 4, --memory-limit, 16GiB]
queues: 200
rate: 4000
backlog: {bytes: 4GB, queues: 12, largest: 1GB, size: 16KiB, fixed: true}
events:
  - {do: add, rack: r3}
  - {do: await-joined}
  - {do: drain, nodes: [n3]}
at_most: {p99_over_steady: 2, move_cpu_s_per_gb: 3.5}
at_least: {moved_mb_per_s: 595}
