# 100,000 queues: declaring, memory per idle copy, and retiring a rack of 50,000 copies.
nodes: 48
racks: 6
queues: 100000
rate: 12000
connections: 960
probe_every: 60s
idle: 10s
events:
  - {do: drain, nodes: [r6]}
at_most: {declare_s: 60, done_s: 60, idle_bytes_per_copy: 20000, balance: 1.15}
