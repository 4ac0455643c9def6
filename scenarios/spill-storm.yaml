# 3,000 queues pass the size at which they are spilled to cold files, all within two seconds.
# Only the other 1,000 queues are timed. Each backlog starts with 28 messages, and gets 7 more.
nodes: 6
racks: 3
queues: 4000
rate: 6000
zipf: 0
connections: 120
backlog: {bytes: 336000KiB, queues: 3000, size: 4KiB, even: true, fixed: true, untimed: true}
events:
  - {do: refill, share: 0.25, pace: 42000KiB}
  - {do: observe, for: 15s, as: spilling}
at_most: {p99_over_steady: 2}
