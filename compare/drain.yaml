# A quarter of scenarios/drain-rack.yaml, which RabbitMQ finishes in about half a minute.
nodes: 12
racks: 6
queues: 3000
rate: 3000
connections: 48
steady: 4s
events:
  - {do: drain, nodes: [r6]}
