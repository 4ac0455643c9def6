# Put 150 million small messages in one queue, move it while it is written to and read, and empty it.
# Needs about 60 GB of disk, 30 GB of memory for the lab's record, and half an hour.
nodes: 4
racks: 4
queues: 1
size: 32
backlog: {bytes: 4800MB, queues: 1}
rate: 5000
connections: 12
publishers: 6
consumers: 6
prefetch: 2048
timeout: 15m
events:
  - {do: consume, rate: 5000}
  - {after: 5s, do: drain, nodes: [busiest-leader]}
at_most:
  peak_node_rss_mib: 512
  done_over_raw: 1.5
  during_staying_stall_ms: 200
  backlog_stall_ms: 200
