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

- A `policymaker` can still stall the metadata's voters for about 2 s with each change. The bound of 200 million steps is that large so that 250,000 queues can have policies.
  The real remedy is to match off the loop, or over several entries.
- With a catalog full of the largest arguments, two lists of queues or bindings at once took a node to 800 MiB, and a confirm to 2.0 s. Lists should be streamed.
- Dead letters with 25,000 headers each are decoded and encoded on the loop, and no account counts that work: 1.0 s.
- New messages are still assigned to consumers that do not read, until the memory alarm blocks everybody. By reading; not tried.
- Two users can still keep other teams, though no administrator, out of `/api/`.
- `/api/aliveness-test` declares and uses its queue without regard to the user's permissions.
- The peer port shows any stranger a public key that is derived from the secret, so guesses can be tested offline. The secret must be random, and not only 16 bytes long.

Not tried: attacks during faults or drains, TLS for clients, and costly topic permissions, which only an administrator can set.
