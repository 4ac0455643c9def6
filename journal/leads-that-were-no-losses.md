# Two leads that were no losses

Independent checks had seen five possible losses by reading. Three were real: [a delayed result](bugs/delayed-result-goes-with-its-exchange.md), [a repeated restore](bugs/repeated-restore-skips-a-lossy-queue.md)
and [the exit code of a move](bugs/migrate-is-done-beside-queues-that-it-cannot-empty.md). These two were left as they are.

## A purge passes a publish of its own channel

On three real nodes with a full vhost, the purge waited behind the publish until there was room, and then dropped it. A later publish stayed.
By reading, a purge does pass a publish that waits for a full disk, since [the session holds only messages](../internal/queue/session/hold.go). That publish has no confirm yet, and is stored afterwards. So a message outlives a purge, and none is lost.
To make the purge wait would keep it from freeing the room that the publish waits for.

## A device returns through a node that is cut off

A session with an expiry of 20 s had one message. After 10 s its device tried only a node that was cut off, and that it had never used. It got no CONNACK, then one that refused it, and then refused connections. The session expired on time.

That node never accepted the device, and the queue could be used through the four others. To the rest of the cluster this is a device that dials a dead address, or that has not come back.
The only cure is to start every expiry again whenever any node is away, and a large cluster often has one away. [The nodes that a queue has been used through](expiry-needs-proof.md) already count. A device needs several addresses or a load balancer, as every client does.
