# 1,000 nodes: retire 100, and kill the metadata leader meanwhile.
# One machine shows only what breaks first; scale it down with --set nodes=250 --set queues=62500 --set rate=10000.
nodes: 1000
racks: 10
queues: 250000
rate: 100000
connections: 4000
probe_every: 60s
events:
  - {do: drain, nodes: [r10]}
  - {after: 2s, do: kill, nodes: [metadata-leader]}
at_most: {done_s: 65}
