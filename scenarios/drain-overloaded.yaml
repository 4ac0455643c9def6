# Publishers offer far more than the cluster can take. A node dies, and it is drained together with a live one.
# Publishers must be slowed and not refused, and the drain must still end.
nodes: 6
racks: 6
queues: 600
window: 8192
connections: 48
steady: 8s
events:
  - {do: kill, nodes: [n6]}
  - {do: drain, nodes: [n5, n6]}
at_most:
  during_with_leader_nacks: 0
