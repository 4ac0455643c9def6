# replace-deep with 2 GB in 20,000 idle queues of 100 KB. For queues of 256 KB add
# `--set queues=8200 --set backlog.queues=8000`, and for 1 MB `--set queues=2200 --set backlog.queues=2000`.
nodes: 3
racks: 3
own_cores: 6
args: [--cells, 4, --memory-limit, 16GiB]
queues: 20200
busy_queues: 200
rate: 4000
probe_every: 0s
warm_up: 25s # so that the spills of the fill do not count as the steady load
backlog: {bytes: 2050MB, queues: 20000, size: 4KiB, even: true, fixed: true}
events:
  - {do: add, rack: r3}
  - {do: await-joined}
  - {do: drain, nodes: [n3]}
at_most: {p99_over_steady: 2}
