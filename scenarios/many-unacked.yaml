# A consumer with no prefetch limit takes 2.8 million messages, acknowledges none, and leaves.
# Their queue then goes on growing, and so spilling. Only the other queues are timed.
nodes: 6
racks: 3
queues: 1000
rate: 6000
connections: 120
prefetch: 2048
backlog: {bytes: 179200KB, queues: 1, size: 64, fixed: true, untimed: true}
events:
  - {do: hold, for: 40s}
  - {do: refill, share: 0.02, pace: 180KB}
at_least: {held_messages: 2800000}
at_most: {p99_over_steady: 2}
