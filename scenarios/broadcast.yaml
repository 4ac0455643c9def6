# One message goes to 50,000 sleeping queues, twice. Only the other connections are timed.
nodes: 3
racks: 3
queues: 20
unused_queues: 50000
bound_to: 1
imported: true
rate: 1000
connections: 12
warm_up: 8s
steady: 3s
settle: 0s
events:
  - {do: burst, every: 20s, for: 21s}
at_most: {during_worst5s_p99_ms: 50, burst_ms: 5000}
