# Twice a second, one connection sends a message to each of 3,000 queues. Only the other connections are timed.
# With `--set bound_to=1` it is one message, which an exchange routes to all of them.
nodes: 3
racks: 3
queues: 20
unused_queues: 3000
rate: 1000
connections: 12
events:
  - {do: burst, every: 500ms, for: 5s}
at_most: {during_worst5s_p99_ms: 20, burst_ms: 250}
