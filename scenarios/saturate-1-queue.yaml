# One queue on three nodes, as fast as it will go. The target is 4x RabbitMQ on the same machine.
nodes: 3
racks: 3
queues: 1
window: 1024
connections: 12
publishers: 6
consumers: 6
prefetch: 2048
steady: 15s
at_least: {before_rate: 168000, before_delivery_rate: 168000}
