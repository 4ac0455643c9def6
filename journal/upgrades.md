# Upgrades that can be taken back

## The problem

Two commits a few hours apart refused each other, so every upgrade was a full stop. [upgrades.md](../docs/internals/upgrades.md) describes what we built. These were the choices. All were reasoned, and none was measured.

| question | options | why |
|---|---|---|
| When does the version rise? | by itself once all nodes know it, as in etcd; **by a command** | An operator must be able to watch the new release for a day, and then go back. |
| How does a node give up going back? | a newer format in the log's segment headers; a file of its own; **a record in the log** | A record is durable before any later entry, without any rule of its own, and the simulator's disks already lose and damage records. The price is that an older binary recovers the log before it refuses, which is harmless while the files have one format. |
| How does the leader learn of a pin? | the node joins again, with the pin in its claim; **in its vitals** | A join is an entry and a full report for each node. A pin never goes away, so it need not be logged, as long as the raise is checked against the nodes that are registered when it is applied. |
| Which range does the handshake give? | from the pin; **from the active version** | With the pin, a node that went back between the two steps would be cut off by all others while it still holds votes. |
| What stamps a queue? | the leader, at its first entry after the raise; **the first entry that needs it** | A stamp that changes no rule is only a way to be wrong. It would also have made every snapshot unreadable by a salvage tool of the older release. |

## What we noticed on the way

- A queue used to log an entry that it could not read, and go on. For a newer format it now panics.
- The metadata keeps the outcome of each recent command, so that a repeat gets the same answer. The text of an error is therefore part of its state. A feature that needs finalizing is
  explained by the node that the client talks to, and the state machine keeps the older release's words.
- The log's format rose to 5, so that directories from before the first release are refused by their header, untouched.

## Testing against a real release

The upgrade test used to roll from this tree, built with a tag that hid its newest cluster version. Both sides shared their code, so it could not notice a format that had changed
without a version, and data of `5234f1b` had stopped opening with no test failing. Now `4debcfc` is the first release, and cluster version 1 and the tag are gone.

| question | options | why |
|---|---|---|
| What is the release called? | v0.2.0, as its binary says; **v0.3.0** | An unpublished v0.2.0 had other formats, and its data is refused. Later builds also sort after the release, as `v0.3.0+dev`. The cost is that the release prints another name than its heading has. |
| How is it built? | `git archive`; **a clone** | An archive has no commit, so the binary called itself `+dev.unknown`. From a clone it is the released binary, bit for bit. It takes a few seconds with a warm build cache. |
| Who leads in a mixed cluster? | whoever happens to; **each release in turn** | In a cluster of three, a node that has just been rolled leads nothing. So one scene rolls one node forward, and later one node back. |
| What does a fixture hold? | one node, as before; **a whole cluster** | A drain needs several. Each archive is under 1 MB, because the bodies compress. |
| How does a fixture not rot? | delays of ten years; expectations worked out from today's date; **the nodes' clocks are set** | The first only postpones the failure, and never delivers those messages. With the second, the test differs from day to day. Now one opening is a day after the writing and another two years, so every delayed message is both kept and delivered. |
| What about the boot ID? | ignore it; **write under an invented one** | A node times an outage by its uptime if its machine has not rebooted. The writing machine would have got another result than all others. |

Three things went wrong while the fixtures were made.

- The writer first waited for nine cold files, as there are nine long queues. But a queue has a file for each priority, so it stopped before the delayed messages had been spilled. It now counts queues.
- In the first archive of a drain, the target had no cold file yet. The writer now waits for two.
- The reader expected a delay of 25 s to arrive wholly before one of a year, when both had ended during the outage. Once those messages were in cold files, the later ones began after 128 of the earlier.
  Only equal delays are promised their order, so the reader now checks each delay's messages by themselves. The broker was not changed.

Two bugs were planted, to see that the tests can fail.

| planted | result |
|---|---|
| New queues get a field of version 3 under version 2 | The scene with three nodes fails after 31 s: the metadata's hashes differ between the releases. |
| Two kinds of a queue's entry swap their numbers, in the writer and the reader alike | The stopped archive delivers a delayed message twice, and the test fails. The killed archive does not notice. |

On three busy cores each scene of the roll takes 40 to 60 s, and one opening of a fixture 9 to 14 s.
