# Who may have a name

## The problem

Three accidents, each now a test in `internal/server/core/names_test.go`. A removed node whose disk was set aside came back under a new
identity, as an active member. A stray that had been refused for a duplicate name took it as soon as the real node restarted. And a mistyped
`--rack` made a new rack. All came from one rule: the latest to join is believed, unless its namesake is running.

## The options

Weighed by scenes, not measured. Two things must stay: an empty disk needs no other command line, and a dead machine's replacement needs no operator.

| for another disk under a known name | why not |
|---|---|
| Always ask an operator, as Cassandra's `replace_address` does | a container with a new address and an empty disk would never return |
| Remember only who was refused | a stray that first starts during a restart was never refused |
| Wait until the holder is lost | a stray that has knocked for a week would win after one slow reboot |
| **The same address at once; another once the holder is lost; never one that ran beside the holder** | chosen |

The stray keeps that last fact on its own disk, so that strays cannot grow the metadata. The leader tells it only after the holder has answered
a question that was asked since the claim: "not yet down" would brand a replacement that starts within a second of a death.

A disk under a removed name joins, as removed. Refusing it would be simpler, but it must hear from the cluster to erase its files.

For a changed rack we considered refusing the node. That turns a typing error into an outage, and on a cluster of one leaves no login to mend
it with. So the node serves in its old rack, and says so. One command, `drover admit`, means "I meant it" in all three cases.

**The cost:** a replacement at a new address now waits out `--repair-after`, unless it is admitted.

## A wrong guess

We built a check against a clone with the holder's `--advertise` too. Its test passed on the old code: a node subscribes only after
it has been told who leads, and that answer goes to the real node. The check was removed.
