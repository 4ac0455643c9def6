# A rack of idle copies is retired, nearly without traffic, to show the CPU for a moved copy.
# A tenth of the queues have a consumer, and another tenth hold messages.
nodes: 24
racks: 6
queues: 12000
unused_queues: 48000
busy_queues: 20
rate: 100
connections: 96
probe_every: 600s
backlog: {bytes: 24MiB, queues: 6000, even: true, fixed: true}
steady: 4s
events:
  - {do: drain, nodes: [r6]}
at_most: {done_s: 30}
