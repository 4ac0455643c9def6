# Kill three nodes that hold 20 GB each, and start them with a cold cache. Needs about 65 GB of disk.
# restart_s should be no longer than with --set backlog.bytes=1GB --set backlog.largest=200MB.
nodes: 3
racks: 3
queues: 750
size: 16KiB
rate: 200
backlog: {bytes: 20GB, queues: 300, largest: 4GB}
steady: 5s
events:
  - {do: cold-restart, nodes: [all]}
at_most: {restart_s: 2}
