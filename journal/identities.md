# What makes two IDs or keys the same

Queues took IDs and keys from the headers of AMQP 0-9-1. For a message from AMQP 1.0 those are a lossy conversion, and [20 distinct IDs were stored as one](bugs/distinct-ids-count-as-one.md).

| option | outcome |
|---|---|
| Convert a timestamp under the ID's name to a long | The review tried it. Timestamps passed, but lists still kept 1 of 10, and decimals were still ignored. |
| Make the conversion exact | A field table has no type for most of these values, and readers over AMQP 0-9-1 expect RabbitMQ's conversion. |
| Reject lossy values at the gateway | The gateway does not know which header a queue uses as its key, and a policy or a dead letter can make any header one later. |
| Store exact values in a further hidden header | It repeats what the message already keeps, and stored messages and backups would lack it. |
| **Read the kept sections** | Chosen. Nothing new is stored. It changes what an entry does, so it waits for cluster version 4. |

## The encoding

Texts give their bytes, integers their digits and UUIDs their URN, as before. So the IDs that a queue remembers, and the keys of waiting messages, still match after the upgrade.
Any other value gives its encoding in a field table, with further tags for what a table cannot hold. The pairs of a map are sorted, since Go's clients write them in random order.

We expected to have to reject some values. None needs it: one with more items than the decoder allows is identified by its own bytes.

An encoding can equal a text: the string `frank` is a valid float. To escape such texts would have changed ordinary IDs at the upgrade, so an encoding's digest has one bit flipped instead.
Keys and hashes need no such bit, since they may collide anyway, and two keys that do both keep their order.

## What changes once, when the upgrade is finalized

- A repeat is stored if its ID is no text, integer or UUID, and its first sending came before.
- A key gets a new hash if its conversion lost something, or if it holds a map or an unsorted table. Its new messages do not wait for those from before.
  A hash exchange may likewise choose another queue for such a value, and for a binary or long ID.
