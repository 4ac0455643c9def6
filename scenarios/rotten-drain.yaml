# Flip one bit on each of a backlog's three copies, in neighbouring messages of one block, and drain
# its leader. No copy of the block is sound, but each message has two sound copies.
nodes: 4
racks: 4
queues: 20
rate: 200
backlog: {bytes: 20MiB, queues: 1, size: 256, fixed: true}
steady: 8s # so that the backlog is in cold files, and no longer in the log
timeout: 1m
events:
  - {do: rot, nodes: [backlog-copies]}
  - {do: drain, nodes: ["backlog-copies:1"]}
at_most: {connections_blocked: 0}
