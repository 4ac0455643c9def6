# A thousand nodes that stayed down

**Problem.** 1,000 nodes on 48 machines of 2 cores were given more declares than they could take. Two minutes after the clients had left, the cluster still served nothing.

**First, one back-off** (`base/backoff`). Retries, searches, probes and dials each had a pause of their own. They now share one doubling pause, one kind of budget, and one
*strain*, which makes them all rarer when slow peers outnumber prompt ones. We expected that to be the cure. It was not, since a node that watches few peers never sees most of them slow.

The load that kept the cluster down was what it did when *idle*. Twenty-one nodes share each machine's network, whose tunnel tops out at one core.

| run | what changed | after the clients had left |
|---|---|---|
| 1 | the back-off alone | down. Each voter of the metadata owed 1,000 nodes four heartbeats a second. When it faltered, all of them searched, scouted, polled and dialled at once: 200 dials a second on each machine |
| 2 | searches stretch with the size of the cluster; one heartbeat a second to voters; scouts use open connections; a handshake may take 5 s | down. The heartbeats between neighbours filled the tunnels by themselves |
| 3 | a link that carries no messages gets a quarter of the heartbeats (`peer/idle.go`) | down, at the voters |
| 4 | a voter's heartbeats are 2.5 ms apart for each node, and every repeat towards it is up to 8 times rarer (`peer/wide.go`) | status answered at once, and a new client was served after 16 s. It relapsed at 35 s, when we copied files to every machine and so stalled the leader for 3.5 s |
| 5 | nothing, and nobody disturbed it | status answered after 34 s, and a new client was served after 47 s. The target of 30 s is missed |

The rule that came of it: **whatever all nodes send to one must grow rarer as the cluster grows.** A voter of 1,000 nodes now has the load that it would have among 100.

**What it costs.** A dead node of an idle cluster is noticed after 1.5 s and not 0.75, unless a client needs it: the first message on an idle link has the peer asked at once.
Among 1,000 nodes, the metadata's leader needs several seconds to find a node dead.
A drain of 100 nodes under load took 26.5 s afterwards, and 20.6 s before, on other days and machines. Whether these changes are the cause is not known.
