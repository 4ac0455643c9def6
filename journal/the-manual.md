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

None of this shows that every sentence of prose survived. Nor has anybody else read the pages yet.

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
