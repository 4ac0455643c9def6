# The manual

## The problem

The pages outside docs/internals had 74,850 words, where TigerBeetle's manual has 26,000. A trial by a new user found three faults in them.

- The README's known issues filled half of it, and did not say which concern plain durable queues.
- Every fix had added a sentence at the place of its rule. So the rule that most readers need stood among ten that almost none do, in the same type.
- The pages used our own words, such as *letter*, *voter* and *the true cluster*, without explaining them.

## The options

| option | words for users | why, or why not |
|---|---|---|
| Shorten each sentence | not tried | The sentences were already too short. That is what made them riddles. |
| Delete the rare cases | about 27,000 | They are the specification that the checks of promises are judged against. To delete a bound would weaken a promise. |
| **Write new pages, and keep the rare cases as a specification** | 27,300 with the page on MQTT | Chosen. Each page for users links to one page of exact rules. |

The cost is that a rule's main case now stands in two places, once plainly and once exactly. The pages of exact rules keep their old, dense prose.

## What went where

The counts are those of `wc -w`, which also counts the bars of tables.

| page | before | after | the rest |
|---|---|---|---|
| architecture, raft, storage, lab, glossary | 15,353 | 0 | moved whole to docs/internals |
| README | 1,679 | 592 | its bugs are a table in known-issues.md (1,130), which also took limitations.md (567) |
| guarantees | 6,153 | 1,476 | internals/promises.md, unchanged from promise 1 on |
| compatibility, vhosts | 10,355 | 2,853 | internals/amqp-rules.md |
| limits | 5,984 | 1,007 | internals/bounds.md |
| operations, console, single sign-on | 7,644 | 3,726 | internals/operating-rules.md |
| the runbooks | 16,012 | 10,157 | the same |
| capacity | 2,183 | 453 | internals/placement.md |
| AMQP 1.0 | 2,025 | 693 | internals/amqp-1-0-rules.md |
| handling once, retries and keys | 3,259 | 1,405 | internals/work-queues.md |
| performance | 3,079 | 969 | [the older series](figures-before-the-short-manual.md) |

Five short runbooks and the parcel pipeline were plain already, and stayed. New are the recipe for shovels, a list of seven words that RabbitMQ does not use, and an index of the internals.

We deleted only what was said twice, such as the README's copy of the promises and a table of features that mostly said "yes", and what `--help` already says of rare flags.
Old releases are now named only in the upgrade's runbook.

The ways to lose a message used to be spread over the limits of seven promises, limitations.md and the README. They are now one list, at the end of the guarantees.

## How we checked that nothing was lost

- We listed every code span of the old pages that no new page has. There were about seventy. Those that a user would search for came back, among them `x-match` and the metrics of a full disk.
- We compared the set of commands in each runbook, and ran test/runbooks. It failed once, for a warning's code that the rewrite had left out.
- The test of links now checks anchors too.
- We followed the move from RabbitMQ 4.2.5 by hand. That showed a new sentence to be wrong: the mover does not replace the login that it uses itself.
- A test now runs the commands of the recipe for shovels, and kills each node that they name. It fails if the recipe names only one.

None of this showed that every sentence of prose had survived, so two more checks followed.

## A reader who knew only RabbitMQ

An independent check moved an application of 43 queues under load by the manual alone, and then retired racks and replaced nodes. None of 63,039 confirmed messages was lost. It found:

- Two faults of the mover: [a skipped retry queue](bugs/migrate-strands-a-skipped-queues-letters.md) and [the dry run](bugs/dry-run-passes-an-empty-queue.md).
- That "only the first three groups concern you" was false. It left out logins, and the one limit that loses confirmed messages. The known issues now have one table for every cluster and one for single features.
- That the five rules did not suffice as written. They lacked manual acks, what to do with a return, dead letters' routes, and any action for the fifth. The README and the known issues now state them too.
- About fifteen riddles and unexplained columns, and five messages of the program that misled.

### Can "Converged" mislead after a start?

The reader saw it, with `ok`, while nodes that were running had not joined. We polled the status every 10 ms, in one run on a busy machine.

| after | the status said |
|---|---|
| `drover init`, with three nodes running | converged with one node until 0.3 s, not converged until 1.3 s, and then converged with three |
| two more nodes were started, beside 200 queues | not converged from the first answer that listed them, until each node had its 120 copies |

So it is never true while a node that the cluster knows lacks its share. It cannot cover a node that has not yet called, and no timer would make that sure.
The status now says how many nodes the word covers, `drover init` says to wait for the others, and the pages tell a script to check both.
The moment after `init` matters most, since a queue that is declared then starts with one copy. We did not make `init` wait for its `--join`, because that names only some of the nodes.

## The old pages against the new

We read the old guarantees, limitations, operations and runbooks (`git show 3ab8743b:docs/...`) beside the new pages and the exact rules, sentence by sentence, and likewise the pages on transactions and retries.
For compatibility, limits, vhosts, capacity, AMQP 1.0, the console and single sign-on, we read only the old sentences of which under half of the runs of three words occur anywhere in today's pages.
That finds a fact that is nowhere, but not a caveat that survives only in the exact rules. The page on performance we read whole.

**Caveats that had been dropped,** so that a page promised more than the product does. Most had survived in the exact rules, where a user would not look.

| the new page said | but |
|---|---|
| A revocation is answered once every node has it. | It does not wait for a few silent nodes. An independent check found this one first. |
| A failed copy's repair begins after 60 s. | It waits for a pause, for maintenance, and while over a quarter of the nodes are down. |
| Settings that drop messages are off by default. | A move brings RabbitMQ's delivery limit and consumer timeout. |
| There are no gaps. | A nacked or unanswered publish can leave one. |
| A publish is nacked after 30 s. | It waits if it has no confirms, or if a disk is full. |
| The cluster converges in five minutes. | It may wait for room, or for an operator. |
| Damage is repaired. | That needs a sound copy. |
| An ack never outruns a publish. | That holds on one channel. |
| A transaction that acks and publishes is atomic. | A very large one is not, and an exclusive source can lose it. |
| Only one consumer holds a key. | One that was taken for dead may still be working. |
| A backup has a job or its result. | The worker must publish first, and the backup may have both. It also holds acks for a moment. |
| Other nodes' clients get no nack in a roll. | They do if an exclusive queue cannot be handed over. |
| New troubled queues do not matter after maintenance. | The status must wait for nothing else. |
| Exit code 3 means refused. | An import or a move may have done the rest. |
| `--allow-eviction` moves into a queue that drops its head. | That is only for `max-length`. |
| `drover admit` ends a new machine's wait. | The old one must count as down first. |
| A backup takes 4.4 s, a zone's loss stalls queues for 1.4 s, and "p99" is that of all confirms. | The backup was timed without pacing, clients that reconnected caused a further stall, and the p99 leaves out leavers' clients and queues without a leader. |
| Any one machine may restart beside a lost zone. | The next must wait until the queues serve again. |

**Facts that were nowhere,** and are back: that a balancer must pass TLS through for logins by certificate; that a whole restore needs one secret; what to do about a node that cannot be upgraded before a finalize;
that a roll pauses with the node in its URL; that a restart does not end `two_histories`; what a salvage does with an absent copy's older files; the least version of TLS; which hashes can be imported;
that a rotation of the secret costs the passwords' hashes; and about fifteen smaller ones on tokens, the console, restores and vhosts.

The lesson is that a shortened promise loses its conditions first, since they are the longest part of it. A comparison of code spans and commands cannot see that.

## The messages

| the user saw | now |
|---|---|
| "Not converged. Moves: 0 running, 0 pending" | "No copy is moving, but the cluster waits for:" |
| "50,010 pending" after a restart | "Queues yet to be moved or checked". The count itself still mixes the two, also in the console and the metrics. |
| "queues that their leaders have not reported settled" | The command line rewords it. The API and the console keep it, because v0.6.0's `drover roll` looks for those words. |
| A busy metadata leader led to `recover --metadata` | That was a bug: the advice came whenever the node had *no* warning about the metadata. It now needs the warning that most voters are missing. |
| A stream was refused for `x-max-age` | Arguments were checked in alphabetical order. The type now goes first. |
| "only ever typed" | "command line only". It now comes from the flag's annotation, since many such flags had no remark at all. |
| "Try it" waited for ever | `drover dev` already exited at a taken port, but the README ran it in the background and polled. It now runs in the foreground, and nothing loops. |

The changelog's upgrade steps for past releases were left as they are. Those of v0.6.0 begin with the three that most operators need.

## A second reader

Another independent reader then set up a cluster, moved an application with a retry loop, and retired a rack. No message was lost, but that reader guessed three times: the syntax of `--skip`, the flag `--vhost`, and whether a new rack without copies was ready.
A repeated `--skip` silently kept only the last pattern, and is now refused. The pages say all three things now, and nobody has read them since.

These remain: a pattern that matches nothing gets no note; Ctrl-C on an idle `migrate --follow` shows no sign for 22 s; and stopping a removed node logs that it is down.
