# 1,000 evenly loaded queues on three nodes, as fast as they will go.
# The target is 10x RabbitMQ on the same machine, at a tenth of its CPU per message.
nodes: 3
racks: 3
queues: 1000
window: 1024
connections: 48
steady: 15s
at_least: {before_rate: 140000, before_delivery_rate: 140000, msgs_per_cpu_s: 7700}
