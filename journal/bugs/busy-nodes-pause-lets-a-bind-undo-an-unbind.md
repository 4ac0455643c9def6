# After a long pause of a busy node, an abandoned bind undid a later unbind, and a declare a later delete

Status: fixed

## How it showed

An independent check of a large cluster found it, around single pauses of 3 to 18 s. On three nodes, 20 clients each sent a paused node 15,000 publishes and then a bind or a declare, and hung up.
Others unbound and deleted through another node. After the pause all 20 had been undone. Without the publishes none was.

## Cause

[The earlier fix](abandoned-bind-undoes-an-unbind.md) gave a node 200 ms after a standstill to read its sockets. What it read later counted as just sent, by a client that still waited.

## Fix

Each connection now has a thaw of its own. Until that ends, its methods count as sent when the standstill began, and their commands wait.
It ends when the socket has been read to its end, or the client has answered a ping. The kernel is asked whether the client has hung up, so the close need not have been read. A delete and a purge ask it too, though at first [a purge did not wait](purge-behind-a-full-socket-takes-later-messages.md).

To wait only for the end of the socket could have lasted for ever, since the reader may be waiting for that very method. The ping is a heartbeat even if the client has turned them off, because a closed socket that has more to send still answers keepalive probes.
To lengthen the thaw of the whole node would have let one blocked connection hold up all others.

## Limits

Bytes that a proxy or a slow network holds back are [still taken as sent when they arrive](unnoticed-pause-lets-a-declare-undo-a-delete.md).
The node's answers to queues' probes still wait only 200 ms. Whether that lets a reconnected consumer overtake was not tried.

That fix and its tests have since been [replaced](../abandoned-requests.md).

## Test

`core`: `TestADeclareThatIsReadLongAfterAPauseUndoesADeleteOnlyIfItsClientStillWaits`. `gateway`: `TestAThawEndsOnceAllIsReadOrTheClientHasAnsweredAPing` and `TestAThawNeverEndsForAClientThatHasHungUp`.

In the real scene, 40 of 40 were undone before the fix, and none after it. With the close behind a full socket of further publishes, it was 12 of 12 and none.
Declares with `no-wait` that nobody had deleted still applied, and clients that stayed had their answers after 0.4 s, as before.

## Cost

After a standstill, the node asks the kernel about each connection at least twice. A connection that is behind and has a command waiting gets one heartbeat.
