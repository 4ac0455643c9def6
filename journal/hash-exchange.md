# The hash exchange: which hash

**The problem.** `x-consistent-hash` must send a key to one queue. Each node routes by its own copy of the bindings, which it may have fetched
whole or followed change by change. So the choice must depend on the set of bindings and on nothing else, and a change should move few keys.

| option | why not |
|---|---|
| RabbitMQ's: jump hashing over numbered buckets | The numbers come from the order of binding, and would have to be replicated. To remove a binding renumbers all later buckets, and moves their keys. RabbitMQ itself numbers them again when it restarts, so there is no fixed mapping to be compatible with. |
| A ring with points for each unit of weight | Memory grows with a weight that the client chooses; RabbitMQ 4.0.5 accepted 100,000. Even shares need hundreds of points for each queue. |
| Rendezvous hashing with `math.Log` | Go may round differently on two processors, and a cluster can mix them. |
| **Rendezvous hashing with a logarithm in integers** | It costs a pass over the bindings for each message. |

On a busy machine, `go test -bench Hash ./internal/amqp/routing` took 0.15 µs for a message with 10 bindings, and 3.3 µs with 1,000 of one weight. With 1,000
of four weights it took 20 µs, since only unequal weights need the logarithm. The pass is charged to the account for routing like any other.

The arithmetic is now a format: if two versions chose differently, a key would be split during an upgrade. A test pins it.

## What we nearly got wrong

A binding can lead to a queue that has just been sealed. For other exchanges the message then has one queue fewer, and is confirmed. Here that would
confirm it into nothing although another queue stands by. It is nacked, as it already was where an alternate exchange stands by.

The type was checked twice, by the broker and by the metadata. Now only the metadata checks it, in `checkExchangeType`. A node that does not know a type
routes it as `direct`, so that one check must keep a new type out until every node has it.
