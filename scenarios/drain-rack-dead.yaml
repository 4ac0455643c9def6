# The main job. Two departing nodes and one staying node fall silent at the moment of the drain.
# Queues without a majority must be named, and finish unaided when the staying node returns.
nodes: 48
racks: 6
queues: 12000
rate: 12000
connections: 960
events:
  - {do: pause, nodes: ["r6:2"]}
  - {do: pause, nodes: [partner]}
  - {do: drain, nodes: [r6]}
  - {do: await-majority}
  - {do: resume, nodes: [partner]}
at_most:
  majority_done_s: 15
  balance: 1.15
  during_with_leader_worst5s_p99_ms: 20
  during_with_leader_nacks: 0
