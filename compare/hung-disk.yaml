# The load beside a hung disk. Every queue gets a message each second, so none stalls unseen.
queues: 300
rate: 2000
connections: 24
probe_every: 1s
