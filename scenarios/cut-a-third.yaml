# A third of the cluster is cut off for two minutes. Repair must hold back: watch moved_copies.
# Every peer link passes through the lab, which bounds the size that one machine can run.
nodes: 96
racks: 6
queues: 24000
rate: 12000
connections: 960
events:
  - {do: cut, nodes: [r5, r6]}
  - {after: 2m, do: heal}
at_most: {done_after_heal_s: 300, moved_copies: 0}
