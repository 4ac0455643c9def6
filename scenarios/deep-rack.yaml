# Retire a rack of 48 machines that hold 300 GB of uneven backlog, with two of its nodes dead.
# It is meant for separate machines with 32 GB of disk each: see "From several machines" in docs/internals/lab.md.
nodes: 48
racks: 6
queues: 12000
rate: 12000
connections: 960
backlog: {bytes: 300GB, queues: 2000, largest: 3GB}
steady: 20s
timeout: 15m
events:
  - {do: kill, nodes: ["r6:2"]}
  - {do: drain, nodes: [r6]}
at_most: {done_over_raw: 1.5, p99_over_steady: 2}
