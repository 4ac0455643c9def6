# A million queues with a binding each, on 48 nodes. A tenth of them hold messages, and a rack is retired.
# The lab gives every other queue a consumer, which is more than most real clusters of this size have.
# It needs a machine with 128 GiB. `--set queues=N` runs it at another size, together with a smaller backlog.
nodes: 48
racks: 6
queues: 1000000
bound_to: 16
args: [--memory-limit, 16GiB]
rate: 12000
connections: 960
probe_every: 600s
backlog: {bytes: 400MiB, queues: 100000, even: true, fixed: true}
idle: 10s
timeout: 15m
events:
  - {do: drain, nodes: [r6]}
at_most: {declare_s: 120, status_ms: 1000, done_s: 20, idle_bytes_per_copy: 3000, idle_cores: 1}
