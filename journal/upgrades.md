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
