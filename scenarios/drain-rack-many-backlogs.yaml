# Retire a rack of 12,000 queues, a quarter of which have a backlog: one of 100 MB, and the others from 25 MB down to 80 KB.
# Needs about 6 GB of disk. The idle cluster is measured from 5 s after the last declare.
nodes: 48
racks: 6
queues: 12000
rate: 12000
connections: 960
idle: 5s
backlog: {bytes: 1500MB, queues: 3000, largest: 100MB}
events:
  - {do: drain, nodes: [r6]}
at_most:
  done_s: 3
  idle_cores: 2
  p99_over_steady: 2
  balance: 1.15
  during_staying_nacks: 0
