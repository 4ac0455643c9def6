# Move a queue of 300 MiB that flows at 40 MiB/s, with the whole cluster on two processors.
# A second into the drain, other queues begin to get 3,000 messages a second.
nodes: 4
racks: 4
cpus: "0,1"
gomaxprocs: 2
queues: 100
rate: 0
backlog: {bytes: 300MiB, queues: 1, size: 64KiB, flow: 40MiB, fixed: true}
steady: 5s
timeout: 2m
events:
  - {do: drain, nodes: ["backlog-copies:1"]}
  - {after: 1s, do: set-rate, rate: 3000}
at_most:
  done_s: 20
  peak_disk_growth_mib: 556 # the backlog, and an allowance of 256 MiB
  connections_blocked: 0
