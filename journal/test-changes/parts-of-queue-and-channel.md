# Tests that changed when the queue and the channel were split

No seed, workload or time limit of a fault test changed. An independent reader has since [checked the tests of that time](review-after-shelves.md), and lists what was not read.

| test | what changed |
|---|---|
| the queue's and the broker's tests that read fields | They follow the fields into the parts. The broker's read those of other packages through `peek`. |
| the queue's random test | Its check of the count of messages in further lines is now the audit's, which follows every entry of every test. |
| tests with a sink | They embed `BaseSink`. `core`'s use `lateSink` in place of an optional interface. |
| `broker/closed_test.go` | It sets the bound on a transaction's bytes after the broker is made, so it now names the default, 17 MiB, where it gave zero for that. |
| the planted bug "a message that pauses passes its key on" | It also counts as caught if the audit finds it, which now comes first. |

The storm `Keys` can draw three keys with pauses of 1 to 3 s, and then needs about the five minutes that it is allowed to drain its queue.
Seed 1 did so in a draft of the digests, and failed with one message left, having delivered steadily throughout. The storm is unchanged.
