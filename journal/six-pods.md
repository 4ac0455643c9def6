# The size of the Kubernetes example

The example had three pods, with their marks in an `emptyDir`. A replaced pod loses that, so it is a reboot, and three metadata voters
[cannot ride out](../docs/internals/rejoin.md#the-wait-that-cannot-be-avoided) a reboot beside a dead node. An independent check pointed this out.

`test/deploy` reads the example, and starts that many real processes in three zones under load. It kills one, and replaces each of the others twice,
once with SIGTERM and once with SIGKILL. One run of each size:

| pods | result |
|---|---|
| 3 | after the first replacement, none of 60 queues confirmed in 75 s |
| 5 | every queue confirmed within 0.3 s of each start, and nothing was lost |
| 6 | the same |

Six won over five because each queue has a copy in every zone. Of five pods, the one that is alone in its zone would hold a copy of every queue.

Marks on a `hostPath` were not tried. They would let three pods survive a replacement on the same machine, but not a move to another, and
Kubernetes's baseline security profile forbids them.

The test gives a pod its old address. By hand, in a network namespace, four pods were also replaced at new addresses under their old DNS names, beside a dead one.
No publish was refused or lost, and the longest stall was 5 s, which is also how long Go caches the hosts file that stood in for DNS. Nothing has run on Kubernetes itself.

## When a pod may stop

The example waited a fixed 30 s between the pods of a rolling update. A fill can take longer, and the next pod then took away a queue's majority. A `preStop` hook now runs
`drover safe-to-stop --self --wait`. It waits through errors too, since Kubernetes stops a pod at once if its hook fails. The price is a user for the hook, and that stopping a
whole cluster needs `--grace-period=1`. `TestARollingUpdateWaitsUntilAPodCanBeSpared` runs that hook on real processes, with no other pause between them.
