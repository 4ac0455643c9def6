# A rack is drained with half of its nodes dead, while four nodes of another rack are paused for 47 s.
# Queues whose majority needs a paused node must elect a leader, and finish the drain, soon after it resumes.
nodes: 48
racks: 6
queues: 12000
rate: 12000
connections: 960
events:
  - {do: kill, nodes: ["r6:4"]}
  - {do: pause, nodes: ["r5:4"]}
  - {do: drain, nodes: [r6]}
  - {after: 47s, do: resume, nodes: ["r5:4"]}
at_most:
  done_s: 90
