# One cell's clients offer about three times what three nodes can store, and 30 quiet clients go on as before.
# The latencies are the quiet clients'. Goodput should be 0.9 of that with the best rate, which depends on the machine.
nodes: 3
racks: 3
queues: 20000
quiet_queues: 30
rate: 150000
zipf: 1.1
connections: 4000
prefetch: 4096
probe_every: 600s
own_cores: 4
args: [--cells=1]
warm_up: 4s
steady: 10s
settle: 0s
at_most: {before_p99_ms: 250, before_delivery_p99_ms: 250}
