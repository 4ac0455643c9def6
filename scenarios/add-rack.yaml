# Add a seventh rack of 8 nodes, which take their share unasked.
# No node leaves, so the targets are for all traffic.
nodes: 48
racks: 6
queues: 12000
rate: 12000
connections: 960
events:
  - {do: add, count: 8, rack: r7}
at_most:
  done_s: 10
  balance: 1.15
  during_worst5s_p99_ms: 20
  during_stall_ms: 1000
  during_nacks: 0
  during_redeliveries: 0
