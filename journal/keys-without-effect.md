# Keys without effect, spellings of a binding, and odd certificates

Three faults had one question: what to do with input that Drover cannot use, when RabbitMQ's users send it every day.

## Keys of a request

`PUT /api/vhosts/x {"tracing": true}` got 201 and did nothing. A pass over every `PUT` and `POST` found more: a vhost's `limits` and `protected_from_deletion`, a user's `limits`, a queue's `exclusive` and `node`,
a `hashing_algorithm` beside a plain password, a name that differs from the path, any misspelt key, and `{"dry_run": true}` on `/v1/upgrade/finalize`, which finalized.

| option | why not |
|---|---|
| Refuse every unknown key | rabbitmqadmin adds `vhost` to every body, and a queue that was read has dozens of figures. |
| Refuse all but a list of harmless keys | The list is RabbitMQ's whole API, and grows with each of its releases. A missing entry breaks somebody's deployment. |
| Only warn | No tool shows the header, so a hunt for a message would still begin with a false 201. |
| **Refuse what asks for a missing feature, and name the rest in a header** | chosen |

The struct that a body is decoded into is the list of keys, and two tags mark the exceptions. Imports use the same walk, in place of their own. A test sends an unknown key to every route.
A policy with an unknown key is refused whole, as in an import, because `apply_to` for `apply-to` makes it govern every queue.

The weakness is that a misspelt `durabel` is only in a header. RabbitMQ says nothing at all of it.

In a file, an unknown key is still a lost item, since `argument` for `arguments` loses a limit. Keys that look like comments get one note instead.

## A binding's path

RabbitMQ unescapes the last part twice. Drover compared it with its own spelling, escaped once or twice, so 11 of 17 spellings got 404.
It now reads the path as RabbitMQ does, and a test against 4.2.5 compares 18 spellings among nine keys, for queues and for exchanges.

My first plan kept v0.5.0's second reading as a fallback. But `a%2Bb` is `a b` to RabbitMQ, and `a+b` by that reading. With both bound, a repeated delete of the first would remove the second.
To answer 404 would tell a script that relied on the second reading that its binding had gone. So that one case gets 400, with the right path.

## Bundles of authorities

Go's switch for negative serial numbers mends one root, and not the next one that Go refuses. To skip whatever does not parse, as v0.4.0 did, hides a user's damaged file.
So a block is left out only if it is whole: valid DER throughout, with the outline of a certificate. A lost, repeated or cut line fails that.

Valid DER alone was not enough. The first test changed a length by one, and the rest happened to read as other values. The outline catches that. A changed letter inside a date still passes for a certificate that Go does not parse.

A `TRUSTED CERTIFICATE` can say that its root is *not* trusted, so taking just the certificate would trust what the system has banned. Its settings are followed, for servers or for clients.

## A rebalance

The planner evens out leaders only after a node has joined, returned or left. So to answer 204 and do nothing would be untrue. The request raises the same counter as those events, which needs cluster version 5.
