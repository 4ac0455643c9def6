# Policies are matched off the loop

An independent check found that forty patterns such as `^team07\..*\.(retry|dlq)$` stopped a vhost at 8,373 queues, that one exact policy for each
queue was refused at the 257th, and that lookahead and a permission with 100 names were refused. RabbitMQ accepts all of these.
The bounds that refused them did not even do their job: `drover-lab abuse costly-to-match` still held a bystander's confirm for 2.2 s.

The cause was that the metadata's state machine matched every name against every pattern, in one turn, on every voter. So the work had to be bounded in advance,
by its worst case, and an ordinary pattern's worst case is far above what it really costs.

## Where to match

| option | why it was or was not taken |
|---|---|
| a better estimate of the cost | Any estimate that is safe for the worst name refuses some ordinary set. Not built. |
| match in the state machine, over several entries | It spreads a change, but each declaration still matches one name against all policies in one turn. That needs a limit again. Not built. |
| a timeout | Voters would differ on what matched. Not built. |
| **the leader matches off the loop, and commands carry the names of the policies** | The state machine runs no pattern, so nothing but memory needs a limit. |

A declaration is matched before it is proposed, so a queue has its policy from the start. A change of policy is committed at once. The leader then compares each
record that it may concern with the policies as they are, and commits the differences about 150 at a time. Nothing records its progress: a new leader compares all
records again. Each new name is also matched a second time, since the policies may have changed while its declaration was on its way.

The price is that a change is no longer atomic. For a moment some queues have the old settings and some the new. The request's answer waits for the end, for up to
5 s, and `converged` is false until then. A queue's record now names its operator policy, so that a list need not match either. That changed the metadata's format.

## Making it cheap

Each policy is indexed under one literal that every matching name contains, in an immutable radix tree, so that a changed set shares its memory with the old one.
We first meant to index by prefix. But people write `^app.orders.1234$` without escaping the dots, and all of those have the prefix `app`. So a policy goes under
its rarest literal. A pattern that is exactly one name needs no program.

| `go test ./internal/amqp/policy -bench Match`, one run | policies | to match a name | memory for each policy |
|---|---|---|---|
| `^team007\..*\.(retry\|dlq)$` | 1,000 | 1.3 µs | 3.4 KB |
| `.*\.team007$` | 1,000 | 2.0 µs | 2.5 KB |
| `^team007\.(?!tmp)` | 1,000 | 4.5 µs | 2.8 KB |
| `^app\.orders\.7$` | 250,000 | 6.1 µs | 1.4 KB |
| `^app.orders.7$` | 250,000 | 26 µs | 4.7 KB |

## Lookahead

Permissions are still matched on the loop, where a wrong answer opens or shuts a door. The Go libraries that have lookahead backtrack, and so need a timeout or a limit
on steps, at which the answer is wrong. We did not try them. Instead each lookaround is parsed as a named group by Go's own parser, and found at all positions by one pass
over the name. That is about 100 lines, and a fuzz test compares it with Go's `regexp`. `^(?!amq\.).*` takes 1.2 µs, and the costliest that we could write takes 2.5 ms
on a name of 255 bytes. Backreferences cannot be matched this way, and stay refused.

Characters that a pattern spells out no longer count as instructions. A list of 800 names takes 15 ms to compile, so a node now keeps its compiled permissions when
some other permission changes.

## Results

All runs are on three nodes of two processors, on a shared 32-core machine whose load average was 55 to 75. So the times are high and noisy.

    go test ./interop -run PoliciesAtScale -v -policy-queues 250000 -policy-copies 1

| the worst confirm, with 1,000 patterns | 20,000 queues of three copies; four runs | 100,000 of one copy | 250,000 of one copy |
|---|---|---|---|
| while nothing changes | 26 to 95 ms | 84 ms | 280 ms |
| change one team's policy | 9 to 28 ms | 14 ms | 227 ms |
| set a policy that changes every queue | 86 to 144 ms, over 3 s | 182 ms, over 9 s | 844 ms, over 35 s |
| delete it | 72 to 104 ms | 200 ms | 637 ms |
| import an exact policy for each queue | 111 to 124 ms | 446 ms | 1,051 ms |
| change one of those | 7 to 30 ms | 28 ms | 42 ms |
| set one above them all | 79 to 130 ms | 212 ms | 447 ms |

**The target of 200 ms was met at 20,000 queues, and missed at 100,000 and 250,000.** Those two put 33,000 and 83,000 copies on each node, where the design has about 6,000.
In a profile at 100,000, a quarter of the time was the collector's, and an eighth went to the pass over all copies with which a node reports its vitals. What a change itself does
in one turn is small: with 250,000 queues and as many policies, `BenchmarkLongestTurns` gave at most 0.1 ms to commit it, 2.2 ms to begin the comparison, and 1.1 ms for each entry.
We have not run 250,000 queues on many nodes.

`costly-to-match` is now served in full, and the worst confirm was 111 ms. `policy-storm`, which fills the catalog with the costliest patterns, had 109 ms.

We guessed that resting after each entry, for as long as it took, would lower the tail. In three alternating runs at 20,000 queues it gave 67 to 120 ms against 72 to 130 ms,
and made each change about a fifth slower. It was left out.

## What held the confirms

The long waits at 250,000 queues came less from the policies than from a node's 83,000 copies. Each report of its vitals took two passes over them, measuring their traffic took a turn of 140 ms
in every second, and the log asked all of them for a checkpoint at once. The vitals are now kept as counts, and the other passes take 1,000 copies in a turn.
These are single runs, at a load average of 60 to 150:

| the worst confirm, with 1,000 patterns | 20,000 queues of three copies | 250,000 of one copy |
|---|---|---|
| while nothing changes | 42 ms | 189 ms |
| change one team's policy | 7 ms | 83 ms |
| set a policy that changes every queue | 110 ms, over 3 s | 305 ms, over 39 s |
| delete it | 119 ms | 383 ms |
| import an exact policy for each queue | 85 ms | 990 ms |
| change one of those | 16 ms | 44 ms |
| set one above them all | 133 ms | 161 ms |

**At 250,000 queues on three nodes, three of the six changes still miss 200 ms.** A machine that takes 189 ms while nothing changes cannot show whether a quiet one would.
