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
| notes | They undo nothing. |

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
