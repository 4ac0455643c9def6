# Other queues become the busy ones. A minute later the nodes should be about equally busy, and
# then nothing should move for ten minutes. Each queue has many publishers and consumers, so that
# no node is busy merely because a busy queue's clients are on it.
nodes: 12
racks: 4
queues: 600
rate: 12000
zipf: 1.0
publishers: 12
consumers: 12
prefetch: 32
connections: 96
steady: 60s
events:
  - {do: shift}
  - {do: observe, for: 5s, as: shifted}
  - {do: observe, for: 55s, as: spreading}
  - {do: observe, for: 20s, as: spread}
  - {do: observe, for: 10m, as: steady}
at_most:
  spread_busiest_cpu: 1.3
  spread_move_steps: 0
  steady_move_steps: 0
