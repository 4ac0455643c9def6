# The orderly end of an MQTT connection

## The problem

MQTT had passed five checks under node faults, and lost messages with no fault at all. Our test clients waited for each answer, and small libraries do not.
A connection had three ways to drop its backlog in silence: [a withdrawn request](bugs/disconnect-drops-what-stands-behind-a-subscribe.md), and [a successor or a timer](bugs/next-connection-drops-the-last-ones-publishes.md).

| scene, on three nodes | before | now | RabbitMQ 4.2.5 |
|---|---|---|---|
| readings behind a SUBSCRIBE, of 60 | 0 | 60 | 60 |
| values of a gateway that returns at once, of 240 | 156 to 182 | 240 | 240 |
| an upload, of 80,000 | 21,165 | 80,000 | 80,000 |

The first and last columns are from the independent check that found these.

## The options

The fence had to stay: the metadata applies a bind or a retained message only for the holder of the client ID. Only the last two options were built.

| option | verdict |
|---|---|
| Let a predecessor's commands through while its successor says that it waits | That is a second owner of the fence. A predecessor that pauses would still hold the licence after its successor had gone on. |
| Keep a former holder in the metadata until the successor's first command | A successor that only publishes has no command, so the former holder could retain a stale state behind its messages. |
| **Close only when the backlog is done** | It gives back-pressure to a client that waits for the close, and needs no new version. It does nothing for a client that closes at once. |
| **The successor yields** | Its claim changes nothing, and names the holder. It asks that one's node to finish, and claims again. Only a holder that is down or silent loses the ID while it works. The fence is unchanged. |

A claim that changes nothing at first also gave [a refused CONNECT](bugs/refused-connect-ousts-a-device.md) its place. The price is one more entry for a takeover. A CONNECT without a holder costs what it did. Neither was timed.

## Progress, not time

A leaving connection notes each packet that it carries out, and each publish that is saved. Its node tells a successor that it is still working, and only the node's own watch ends that.
After a DISCONNECT it may stand for 30 s, which is as long as a publish waits for a queue. Beside a successor that is 10 s, about the time for which a dead node holds up a publish.
A longer wait would keep a consumer from a full vhost that only it can empty. After a broken connection the old 10 s and 1 s stay.

## A client that does not wait for its CONNACK

A script that connects, publishes and disconnects without a network loop never reads the CONNACK. Its claim was withdrawn, so nothing of it was retained. An earlier entry had judged that such a connection cannot be dated.
It can, nearly: its bytes are no older than the accept, unless the node has stood still, which it notices. So it claims the ID after all, if it needs it, has sent a DISCONNECT, and is under 3 s old.
It ousts nobody but an earlier connection of the same node, and deletes no session.

I first meant it to try again while another connection holds the ID. But that one may be its successor, and the stale state would then be retained when the successor leaves.
What is left is a proxy or a cut that delays the whole handshake, while a successor comes and goes. The old value is then retained, as it would be at any broker.
