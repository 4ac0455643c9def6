# A second attack on the limits

After [limits](limits.md), an independent check read the code for unbounded work, unbounded memory and holes in permissions, and tried what it found on three
nodes of 1 GiB. The same check wrote the fixes, so nobody else has attacked those.

## What broke

Each row is an act of `drover-lab abuse`. They are single runs on a busy shared machine, without cgroups: trust the orders of magnitude. The times are the
worst that a bystander in another vhost saw. "Before" is `c64e6f2`.

| act | needs | before | after |
|---|---|---|---|
| `prefetch-storm`: a flood of global `basic.qos`, with 1,000 consumers | any user | 3.2 GiB within seconds, when we killed it | 86 MiB, 39 ms |
| `rollback-storm`: acknowledge 50,000 deliveries, roll back, repeat | any user | the node froze; a login took 30 s | 87 ms |
| `assigned-backlog`: 800 consumers that never read, on 10 million empty messages | any user | 1,205 MiB, 28 s (a first version that waited longer) | 752 MiB, 0.73 s; **1.03 s** in a second run |
| `consumer-listing`: list 144,000 consumers with long names | `management`, or anybody who lists them | 1,961 MiB, 4 s | 454 MiB, 0.27 s |
| `costly-to-parse`: one policy with the pattern `(?i)[B-𞥂B-𞥂…]` | `policymaker` | the nodes froze for 22 s | refused |
| `costly-to-match`: costly policies first, long names afterwards | `policymaker` | the nodes froze for 15 s | **1.8 s** |
| `policy-listing`: list 3,000 queues under a policy of 4 KiB | `policymaker` | 1,572 MiB, 9.9 s | 469 MiB, 55 ms |

Two users with `management` could also hold every turn of `/api/` with requests that never end, and so keep out the administrator who would delete them.

Found by reading, and fixed without a run on real nodes: a chain of auto-delete exchanges was deleted by recursion, in the metadata's state machine, so on nodes with memory for
a long enough one it would overflow every voter's stack, and again at each replay; `basic.cancel` scanned a channel's consumers; `basic.qos` was quadratic in the paused
ones; and a policy's name, and the memory of a vhost's policies, had no bound.

## The kinds

**A tiny frame that costs as much as its channel holds.** The account for a turn's input counts frames, and lets in 16,000. That is sound only if each costs a constant.
A channel runs one method at a time, so the remedy is to answer later: once the queues have applied the commands, or after a rest in proportion to the pass. Small channels
are answered at once, as before. Charging the turn's account instead would not have bounded the commands that pile up behind a slow queue.

**A bound that is checked on one side.** Names times instructions was checked for a new policy, and not for a new name. It is now an invariant of the vhost. With the old
estimate that would have refused ordinary declarations in a large vhost, so the estimate now knows that an anchored prefix costs nothing for each byte.

**A size that is not the cost.** A class is one instruction, however long it takes to fold. A table of 4 KiB takes 250 KB once it is decoded, and a listing has one for each queue.

**A window for each consumer is no bound,** just as an allowance for each connection was none. A window from an account would change the queue's state machine. Only
the leader decides when to load a page, so it now waits while the node has many assigned messages and its queue has some unsent. That covers backlogs, and not new messages.

## What held

- **Permissions.** 8,480 requests: every path of both APIs with four methods, as a user with no tag, `management`, `policymaker` and `monitoring`, with empty permissions in
  its own vhost and none in another, whose name was also escaped once, twice and behind `..`. None changed or showed what it should not.
- **The peer port, for a stranger.** 3,000 connections with garbage, mutated and cut TLS greetings and frames in the clear, and TLS without a certificate: no
  crash, and the log stayed short. Frames, relayed ones included, are parsed only after the secret is proved. We read that code and did not attack it, since whoever has the secret is trusted.
- **Mass requeue, purge and expiry** of 500,000 messages: 287 MiB, and a worst confirm of 0.97 s.

## What is left

- A `policymaker` could stall the metadata's voters for about 2 s with each change. That is [mended](policies.md).
- With a catalog full of the largest arguments, two lists of queues or bindings at once took a node to 800 MiB, and a confirm to 2.0 s. Lists should be streamed.
- No account counted the decoding of dead letters with 25,000 headers each, which took 1.0 s. That is [mended](ordinary-applications.md#dead-letters).
- New messages are still assigned to consumers that do not read, until the memory alarm blocks everybody. By reading; not tried.
- Two users can still keep other teams, though no administrator, out of `/api/`.
- `/api/aliveness-test` declares and uses its queue without regard to the user's permissions.
- The peer port shows any stranger a public key that is derived from the secret, so guesses can be tested offline. The secret must be random, and not only 16 bytes long.

The lists, the deaf consumers and `/api/` have since been [mended](held-for-clients.md), and so have `aliveness-test` and [the key](logins.md#the-cluster-secret).

Not tried then: attacks during faults or drains, TLS for clients, and costly topic permissions, which only an administrator can set.

## A third attack

Another independent check attacked what came with [logins](logins.md), [policies](policies.md), [the lifted limits](ordinary-applications.md) and [large messages](large-messages.md).
It used four nodes of two processors. In the table, clients spoke TLS behind a PROXY header, and a node was drained 5 s into each attack. The drained node had no clients and only small queues.
Each figure is from one to three runs, at a load average of 50 to 200 on 32 cores. Without an attack the worst confirm was 56 ms. No node exited. The same check wrote the fixes.

| attack | the bystander's worst wait |
|---|---|
| 300 clients guess passwords from the bystander's own address, over AMQP or HTTP | 80 ms |
| 2,500 do so over AMQP | 0.2 s; **1.8 s** for a login from that address |
| 1,500 do so over HTTP | 0.6 s, but **most requests from that address were hung up on** |
| 5,000 connections at a time with cut, mutated and oversized PROXY headers | 51 ms |
| publish to two long names in turn, under a permission with two lookaheads | **2.1 s, and the drain took 37 s.** Now 86 ms |
| publish with 450 long keys in `CC`, under such a topic permission | **2.7 s, and the drain had not ended after 90 s.** Now 55 ms |
| filter lists by a long pattern with lookahead | 27 ms |
| two publishers of 128 MiB, at a limit of 4 GiB | **2.1 to 2.8 s** |

Three things were mended, each with a test.

- **Permissions were matched on the loop, and no account counted that.** The pattern is the administrator's, but the client chooses the names. The work is now charged to the account for routing.
  `drover-lab abuse costly-permission` went from 6.2 s to 53 ms. The charge is an estimate, and too high for an anchored list: with 500 names, a channel that changes its exchange with every message gets 16,000 a second.
- **A user could destroy quarantined letters that it might not read.** Each refusal counted as a delivery, and a policy for all queues gave the quarantine a delivery limit. It now has none.
- **Of several large messages at once, some were nacked after 30 s:** three of eight, without any attack. Raft takes an entry beyond 32 MiB only while nothing is uncommitted, and each retry was
  preceded by a new entry for the leader's clock. The two now share an entry, and all eight were confirmed within 9 s.

These held, over plain AMQP and HTTP. Line ends, NUL and invalid UTF-8 in a name did not get past a negative lookahead. `x-drover-origin` did nothing without the tag `impersonator`, or when malformed.
A quarantined letter could not be read, purged, moved back or blindly acknowledged without the permission. A PROXY header from an untrusted address was refused, and so was `guest` behind a proxy.

It left five things. This is what became of them.

| left | now |
|---|---|
| A refusal kept its place for a second, so failures held up their own address once they outnumbered its places. | [Mended](logins.md#a-crowd-at-one-address). |
| Messages of 128 MiB held up others for seconds, and made nodes take each other for dead. | [Better, and still over 1 s](large-messages.md#sending-large-bodies-ahead). |
| `assigned-backlog` was at the edge, with 1,001 and 963 ms. | Mended, as told below. |
| A TTL or a length limit in a policy for all queues also applied to the quarantine. | No setting of a policy drops a letter from there. |
| `x-drover-origin` stayed in an ordinary user's message, and was believed if an impersonator passed that on. | It is removed when the message is published. |

We had blamed the mass requeue at the end of `assigned-backlog`. A profile gave that 0.14 s, and gave 0.83 s to the deliveries at the start. A leader may have 8 MiB on its way to a gateway, which is half a million
empty messages, and the gateway handles all that has arrived in one turn. A delivery now counts as at least 4 KiB while the node holds more than 262,144. We did not count so at all times, since that would make one fast queue
of small messages wait for a round trip much more often. The worst confirm took 1.02, 1.16 and 1.72 s before, and 0.38, 0.47 and 0.59 s after, at a load average of about 85.

### What that left

[Later runs](#the-known-misses-again) did not confirm this.

`broadcast-expires`, in which 100 queues dead-letter 16 MiB each at one moment, **holds a bystander for over 1 s.** It took 2.8 to 9.4 s in four runs on a disk that was over half full, where a peer's window for
new messages was one segment and the bystander had to compete for it. Without that window it took 1.3 to 1.9 s in four runs, at a load average of 80 to 110.

That is a regression: between those runs, `5234f1b` took 0.67 and 0.78 s. We have not found its cause. It is not the single connection between two nodes (1.8 s twice without it),
nor the cap on what a large message is charged while it is sent (1.5 and 2.7 s without it). `broadcast-large` also missed, with 1.1 s in one run without the window.

## A fourth attack

This independent check added `--tls` and `--drain` to `drover-lab abuse`, so that any act can be played over TLS while one of the three nodes is replaced again and again. It also added ten acts.
The figures are single runs on three nodes of 1 GiB and two processors, at a load average of 25 to 70 on 32 cores. No node exited. The same check wrote the fixes, so nobody else has attacked those.

| act | the bystander's worst confirm before | after |
|---|---|---|
| `client-handshakes`: 1,000 sockets repeat one TLS greeting, during drains | **1.6 s**, and 4.6 s for a login | 51 ms, and 125 ms |
| `guessing-crowd` and `hasty-guessers` over TLS, during drains | **3.2 and 2.1 s** | 137 and 72 ms |
| `every-priority`: 600 queues with 120 messages in each of 256 priorities | not ended after 4 minutes; 380 MiB were live at a fifth of the messages | 232 ms; 91 MiB live, and only the attacker is blocked |
| `every-delay`: the same with 1,000 delayed exchanges | **1.5 s**, and 469 MiB live | 661 ms, and 157 MiB |
| `priority-churn`: one message at a time to thousands of such queues | **2.0 s** with 2,000 queues | 0.8 and 0.9 s with 2,900 |
| `broadcast-wide`: one empty message at a time to 10,000 plain queues | **1.1 and 1.6 s** | 0.9 s twice |

These held: a million delays that come due together (350 ms), a delayed broadcast (503 ms), cycles of delayed exchanges (105 ms), a hash exchange with 2,000 heavy bindings (510 ms),
and clients that cling to the node that is drained (233 ms).

**A pace is no bound on processors.** An origin could begin 1,000 TLS handshakes a second on the AMQP port, and any number on the HTTP port. With an RSA key that is more than a small node has.
A lower pace would be wrong for another key or machine, and no help against many origins. So handshakes now take turns on half of the cores, as hashes do. A turn lasts from a read to the next read or write.
To guard only the signature would be simpler, but a client can choose a costly curve too. The first version hung up on a right login over HTTPS, since waiting handshakes filled the small room. They now wait in the large one.

**Lines multiply what a queue keeps.** Each has a head and a tail, so a queue with 256 of them kept 1.5 MB where a plain one keeps 6 KB.

| option | result |
|---|---|
| divide the tail and the page among the lines | Built, and taken out. It made 126,000 files on each node, and took 85 bytes a message against 95. |
| reserve the worst case in the catalog | Every queue of the type `quorum` has 32 priorities, so 1 GiB would hold about 1,200. Not built. |
| **a queue with more than its share holds its publishers, as for a full disk** | Chosen. Only the leader decides, so no format changes. An empty queue is never held, so the catalog counts empty lines. |

A leader also visited every line at every step, which took 68% of a node's time, and each message summed them several times. A queue now keeps those sums.

**An entry costs more than its bytes.** An empty message was charged 256 bytes for each queue, so 10,000 entries left at once. Each copy of a message to over 1,024 queues now pays for its entry.
To charge every entry so would be simpler. But the sessions of a leader that has just died would then fill the account, and hold up their vhost's other queues.

### The known misses again

| | load average | worst confirm |
|---|---|---|
| `broadcast-expires`, three runs in turn with `5234f1b` | 15 to 60 | 361, 355 and 510 ms; `5234f1b` 415, 499 and 741 ms |
| `broadcast-large`, likewise | 15 to 60 | 208, 280 and 296 ms; `5234f1b` 412, 394 and 560 ms |
| five changes of one policy at 250,000 queues, one run | 25 to 60 | 6 to 101 ms |
| importing 250,000 policies in that run | 25 to 60 | **1.5 s** |
| two publishers of 128 MiB, four runs | 30 to 60 | **0.9 to 1.3 s** |

So the broadcasts show no regression at this load, and a change of policy meets its 200 ms. What is left:

- **Messages of 128 MiB.** The disk is not the cause: on a tmpfs they took 0.9 to 2.4 s. In 4 s of one node's profile, `queue.EncodeEntry` copied for 0.44 s and the log's `writeEntry` for 0.26 s, both on the loop and into fresh memory.
  A copy cannot be preempted, so the collector spun on the other processor for 0.44 s as well. Next, encode such an entry off the loop, and let the log write it by reference.
- **The import of 250,000 policies.** We have no profile of its one stall. Next, take an execution trace on a quiet machine, and look at the metadata's snapshots and at the collector.
- **A neighbour of a TLS crowd.** A right login from the very address of 4,000 TLS guessers waits 7 s for their handshakes, since nothing tells it apart before its own. It was 3.7 to 5.2 s while handshakes could take
  both processors. Other addresses do not wait. The PROXY protocol, or more cores, shortens it.
- **Wide broadcasts are at the edge,** with 0.9 s. The loops are saturated, and we have not profiled the worst moment.

### Most acts over TLS and during drains

After the fixes, most acts were played once at full size with both flags. The load average was then 90 to 160, which is too high to judge a limit of 1 s. No node exited or passed its memory limit.

- A confirm took over 1 s in `every-delay` (1.7 s), `priority-churn` (1.8 s), `dead-letter-fields` (1.4 to 2.7 s), `consumer-listing` (1.1 s) and `broadcast-expires` (1.04 s). These need a quiet machine.
- `broadcast-wide` and `broadcast-many` were cut off after two minutes, and have no verdict at full size. The short test plays the latter.
- **Costly dead letters starve while their leader changes every two seconds.** In five of six runs of `dead-letter-fields`, up to a quarter of the letters had not arrived after about a minute. In the three in which we then stopped the drains,
  exactly all arrived. By reading, a new leader must decode a round's letters again, behind those of all other queues, and is replaced before it has. That is not mended.

## A fifth look

This one read the PROXY protocol, logins by certificate, the console, peeking, moving dead letters back, salvage and `upgrade finalize`, for each role and across vhosts. It then tried on three nodes what
[limits.md](../docs/limits.md) listed as not bounded. These are single runs on three cores, at a load average of 200 or more. The same reader wrote the fixes.

| what | result |
|---|---|
| the PROXY header, certificates, the console, peek, salvage, `upgrade finalize` | Nothing found, by reading. `TestEveryRouteAdmitsOnlyTheRolesThatItShould` and `TestNoRouteShowsATeamAnothersVHost` call every route as every role. |
| moving a forged dead letter back | [It escaped a topic permission](bugs/move-back-escapes-topic-permission.md). |
| sorted lists and pages of large arguments | [1,098 MiB, and a confirm of 30 s](bugs/lists-fill-memory.md). Now 846 MiB and 0.3 s, of which the catalog had taken 789 MiB before. |
| listing beside 4,350 policies of 30 KB | 798 MiB and 0.1 s, after the same fix. We have no figure from before it. |
| deleting a chain of 472,000 auto-delete exchanges | [8.4 s](bugs/mass-deletion-freezes-voters.md). Now 0.6 s. |
| a requeue of 5.6 million messages, at a limit of 8 GiB | 0.7 s. Unchanged. |

## A sixth attack

This independent check ran `drover migrate` and `drover upgrade finalize` on real processes over TLS, and tried again what the fifth had only read. The migrations were between two Drovers of one node each.
The roles were no tag, `management`, `policymaker`, `monitoring` and `impersonator`. Nobody got more than is documented, and no node exited.

| what | result |
|---|---|
| `upgrade finalize` on three nodes that had been rolled: by each role, a deleted and a demoted administrator and another site, and by disguised paths and methods | Refused, and the version stayed. So was an administrator while two nodes ran the older build. |
| `migrate` with each role at either end | Refused, with nothing changed. An administrator without a permission in one vhost moves only the others. |
| `migrate` with an untrusted certificate at each of its four addresses | Refused, and no message left the source. No error showed a password. |
| a tenant's messages with 26 odd headers, among them `CC`, `BCC` and `x-drover-origin`, each also given twice | None reached another queue or kept a forged exchange. One was refused when it was published. Four failed their own queues, and stayed at the source. |
| a header that fills its frame | The mover tried it again for two minutes, which would hold up every other queue's next round of `--follow`. It now gives up at once (`TestAFrameThatTheTargetRefusesIsNotSentAgain`). |
| a tenant's queue names | Control characters are quoted. [One that was not UTF-8 was missed](bugs/migrate-misses-a-namesake.md). |
| a tenant's queue named `drover-migrate` | It keeps the mover from starting. The error now says to name another vhost in `--from`. |
| the requests behind the console's actions: 760, by each role, against queues and a vhost that were not theirs | All refused. |
| 13 logins by certificate or through the PROXY protocol | Only the sound ones got in. |

The mover's client library cannot read two of those headers. Under a delivery limit [that lost the message](bugs/migrate-wears-out-a-message.md), which is mended.

## Verdicts on the tests that changed since 5234f1b

The fourth check read each change, and wrote none of them. The bystander's workload, its three targets and what counts as broken are unchanged.

| change | verdict |
|---|---|
| `costly-to-match` must be served, where it had to be refused | Stricter. The nodes now do all of the work beside the same bystander, and the last policy must take effect. |
| `addUser` sets the password through the last node | As strict, and needed. A node now remembers a password that is set through it, so the newcomers would otherwise have needed no hash. |
| `guessing-crowd` and `hasty-guessers` are new | Additions, with a gap: a right login that is still waiting when the flood ends counts only as slow. The short test judges no time, so it catches a refusal and not starvation. Only `drover-lab abuse` shows that. |
| Those two then stopped logging in beforehand, and moved to the second node | Stricter on the neighbour, whose login is now its first. **Weaker on the bystander,** whose newcomers log in on the first node and so no longer met the crowd. The acts are back on the first node. |
| A first login among guesses may take two hashes, and not 1 ms | **Eased, on purpose and no further than needed.** A hint is no longer believed, so the login waits for the hash under way and for its own. Waiting in line would take 1,000. A new test covers false hints. |
| `TestAccess/roles` lets a manager read `/v1/queues` | As strict, for a permission that changed on purpose. The refusal moved to `/v1/status`, and another vhost and a user without a tag are new refusals. The list's content is checked in the package `rabbit`. |
| The deep document is read back at 30 levels, and only stored at 100 | As strict as its first form, which had 30. The form between could pass against no broker. Nothing here shows that a document of 100 levels is delivered. |
| The policy with lookahead leaves out two keys | As strict on Drover, which still gets every key. Only RabbitMQ 3.10 gets fewer, so for those two keys the comparison is not made. |
| The notice went from 8,000 names to 1,000, and a new one has 8,000 | **Eased for the default exchange,** where Drover refuses over 2,048 and RabbitMQ took 8,000. The limits' page says so. It concerns no bystander. |
| Longer schemas, descriptions and topologies; the other new acts and a PROXY header before TLS | Stricter. |

The fourth check's own changes still need another reader: the move back to the first node; the acts' dialling through TLS when asked; and the simulator's plan, which leaves the new bound on lines off.
