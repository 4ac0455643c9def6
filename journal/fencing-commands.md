# Fencing the commands of operators

## The problem

A command can [arrive after its client has given up](bugs/abandoned-vhost-delete-takes-its-successor.md), and after that client has asked for something else through another node.

| commands | what protects a successor |
|---|---|
| the deletion of a queue, its seal, the end of an exclusive queue, a recovery | They name the queue's group, which is never used again. |
| an unbind, the deletion of an exchange | `AsOf`, which the state machine checks. |
| the parts and the commit of an import | Its ticket. The users and vhosts of an import are in the next row too. |
| all that set or delete a vhost, user, permission, policy, limit or parameter; the release of a hold; drains and the other commands for nodes | The fence below. |
| declares and binds | The fence below, but only a removal turns them back. At first they were left out, as taking nothing away, which [was wrong](bugs/abandoned-bind-undoes-an-unbind.md). |
| notes, and the `Forestall` of a delete that found nothing | They undo nothing. |

`TestEveryCommandIsFencedOrNamesItsObjectByID` fails for a command that is in none of these rows.

## Options

Only the last was built.

| option | why not |
|---|---|
| Only stop sending once the client has gone | It mends the case that was found. A frame that is already on a slow link still arrives. |
| An ID or an `AsOf` in each kind of record | That is six stored formats, and a late `PUT` that follows a deletion would need tombstones. |
| A deadline in each command | It rests on clocks, and the later command can come within any deadline. |
| One counter for all commands of operators | Any two commands at once would turn each other back. |
| The leader remembers when each subject last had a command | Chosen. |

A command carries a moment of the leader's term after which its client was still waiting. If its subject has had a command since, the leader names the present moment, and the node tries again only if the client still waits.
The leader proposes commands in the order in which they pass, so the check needs no entry and no stored state. A moment of another term is always too early.

A command whose client still waits is concurrent with the later one, and may take effect after it. `If-Match` is there for a client that cannot allow that.

## Commands that nobody waits for

A bind with `no-wait` must apply although its client has gone, and so must the end of a queue whose last consumer has. At first a moment was a count of commands, which a node could not date.
Now it is a reading of the leader's clock. A node that hears it at one time subtracts how much earlier its client asked, and 0.1% more. No two clocks are compared, and a delay only makes the result earlier.

So one rule covers every late command: **it yields to whatever was asked for after its client last wanted it.** A declare or a bind is then dropped. The end of a queue applies, but spares the exchange.

A slow reply can make an earlier removal look like a later one, so a node tries four times.

| option | why not |
|---|---|
| Tell every node of each removal before it is answered | That is a broadcast for each deleted queue. |
| Extrapolate the leader's clock forwards, to save the round trip | A leader whose clock has stood still would let a late command pass. |
| A margin of 5%, as leases have | It was built first. A cancel can take 50 ms, so the margin reached back past a declare that had been answered just before it. With no fault, 20 of 20 exchanges outlived their queues on real nodes. |
