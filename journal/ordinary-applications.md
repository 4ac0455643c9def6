# The limits, beside ordinary applications

The limits were written against attacks, and nobody had asked which applications they stop. An independent check found several, and health was `ok` meanwhile.
The rule is now that costly work is made cheap, or done more slowly, or off the loop, and that a refusal is never silent.

`TestDemandingApplications` has 17 applications that each come near a limit. At full size all pass against RabbitMQ 4.0.5 and against Drover. Nine were refused
or failed at `5234f1b`. [Policies and patterns](policies.md) have an entry of their own.

## Row by row

| limit | the application | what became of the limit |
|---|---|---|
| four bounds on a vhost's policies | 1,000 patterns on 10,000 queues; an exact policy for each queue | deleted; policies count in the catalog |
| 2,000 instructions in a pattern | a permission with 500 names; lookahead | spelled-out characters no longer count |
| 100 topic permissions | one for each of 300 exchanges | deleted; a user's connections now share one compiled set |
| 1,024 keys in `CC` or `BCC` | a notice to 1,000 users | stays for the default exchange; to delete it there failed, as told below |
| 4 KiB of arguments | a schema of 36 KB; a binding with 1,000 headers | 64 KiB; the catalog counts large ones four times |
| 65,536 bindings to one queue | one for each of 100,000 devices | 100,000 |
| 1,000 copies of a dead letter | a delayed broadcast to 600 queues that each expire into two | see below |
| 8,192 consumers of a queue on a node | 8,000 workers | stays; each message costs a pass over them, which no account covers |
| the steps of routing one message | 20,000 bindings of a headers exchange | stays; a walk is one turn |
| 32 levels of tables; one frame of properties; 2,047 channels; 4 KiB of description | a nested document; a stack trace and 2,000 headers; 2,000 channels; 100 sentences | stay |

No application here comes near the limits on connections to a node, on bindings from one exchange, or on the memory for connections and the catalog.

## A second pass

RabbitMQ still took more than Drover in seven cases. Five are mended. There are now 18 applications, and `make interop` runs them against both brokers.

| RabbitMQ took | now |
|---|---|
| 8,000 keys in `BCC` | Any number that fits a frame, through a named exchange. A waiting message keeps its keys encoded. In the act `many-keys`, with 13,000, the bystander's worst confirm took 140 ms. |
| 100 levels of tables | 128. The Go client can write such a header and cannot read it, so the application only checks that it is stored. |
| 100 KB of arguments | one frame |
| a description of 10 KB | 64 KiB |
| 70,000 declarations of one exchange with `no-wait`, in 1 s | 0.5 s, where Drover took 161 s. A channel that repeats a declaration takes a lease, and makes no entry of the metadata. |

**The rule is still not met** for more than 8,192 consumers of one queue on one node, for names of over 255 bytes, for a policy's definition of over 4 KiB, for the costliest patterns,
and for more than 2,048 keys through the default exchange. At that last limit, the act `unknown-names` held a bystander for 109 ms, and a node peaked at 474 MiB.

## What went wrong when limits were lifted

These are single runs on a busy machine.

**`CC` and `BCC`.** We deleted their limit, and attacked with 16,000 unknown names in each message. A bystander waited 1.1 s, and a node took 696 MiB. Decoding the keys only when a
message is routed gave 0.42 s and 310 MiB, and we thought that enough. But on nodes of 256 MiB the memory stayed in use after the attackers had gone, and a later act took a node past
its limit. We did not trace that; the likely cause is that their messages were still being routed, with a question to the metadata for each name. So the limit is back for the default exchange. To lift it, ask about all of a message's names at once.

**Bindings.** In `many-bindings`, deleting a queue with 100,000 held a bystander for 1.2 s. Every removal was sorted, and sent to each node that routes by the exchange.
Beyond 1,000, those nodes now fetch the exchange again, and the bystander waited 0.55 to 0.67 s.

We meant to allow 250,000 bindings to one queue. Before that remedy, deleting them took one turn of 1.2 s; 100,000 now take 0.3 s. So the limit stays, until a deletion can span several entries.

## Dead letters

The bound of 1,000 copies was meant for queues that dead-letter to each other, and it also caught a broadcast of two steps. A higher bound alone would have let each
message in such a mesh become a million. But a mesh can be recognised: a letter's route leads back to queues that it has died in. So the bound of 1,000 now holds only
for a route that leads back to two or more, and `dead-letter-cycle` ends with the same 990 copies as before. One way back is ordinary, as when a policy for all queues also covers the
dead-letter queue. Elsewhere the bound is a million, because twenty pairs of queues in a chain would otherwise be as bad as a mesh.

A quarantine queue for each source would have made permissions simple, but a name can be too long for a prefix, and one broadcast could declare hundreds. So the one queue
stays, and each letter names its source. That name is not a header. The headers may be full, and a client could forge one, and so have an administrator's `move-back` write to any queue.
The price is that a reader with some of the permissions stops at the first letter that it may not see.

Decoding a letter with 25,000 headers took its turn of the loop without being counted. Splicing the bytes would have made that sample cheap, but not a huge `x-death`. So each decoded value
is now charged to the existing account for routing. In `dead-letter-fields` the bystander's worst confirm fell from 1.3 s to 0.25 s, and the 400 letters took 14 s and not 5.

## Refusals

A refusal wraps the name of its limit, as a Go error, so the name survives the way from the metadata's state machine to the client. It is counted where the client is answered.
Counting where it is made would count a refusal of the state machine once on every voter, and again at each replay.

The warning is `degraded` and not `critical`, although some clients are not served, because any user can cause it at will.
