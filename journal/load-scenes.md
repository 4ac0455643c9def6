# Backlogs, overload and ordinary events, on real processes

An independent check played these scenes, which are scripts that are not kept in this repository. Each ran once unless the table says otherwise.
It had 1 to 5 of a machine's 32 cores, which other work also used: the load average was between 13 and 450.

## Backlogs and ordinary applications

| scene | commit | verdict |
|---|---|---|
| A queue that is written and read at one rate is moved, on two cores | 7f1db28; twice more just before 59ef3fd | passed three times |
| A node returns after half a disk of backlog has been replaced | 7f1db28 | passed |
| A queue of 42% of a disk is moved among nearly full disks | 7f1db28 | passed |
| A queue of five copies is moved, and its rack has no room | 7f1db28 | passed |
| One bit flips in each copy's cold files | 7f1db28 | passed |
| Eight million small messages wait in 2,000 queues, under a limit of 512 MiB | 7f1db28 | passed, with 117 to 133 MiB a node |
| A stale password behind a balancer; a delayed broadcast; forty policies | 7f1db28, 59ef3fd and 58260c3 | all passed, each time |

The first five passed again at `5f0343e`, once each.

## Reboots and power cuts with no operator

At 7f1db28, 26 of 37 scenes passed. None of the other eleven broke the order or the flags.

- Ten waited for `proceed-without` beside a node that stayed away, and then delivered every confirmed message. Eight of those followed power cuts. In two, a majority of
  three voters of the metadata had been rebooted in order, which is [the wait that cannot be avoided](../docs/internals/rejoin.md#the-wait-that-cannot-be-avoided). They were not played again after later fixes.
- In one, two machines in different racks died for good as a drain began. The 31 queues with a copy on both had lost their majority, and status said so.

## Storms that wipe a disk

At 3dd5a69, four storms of random faults under checked traffic ended with queues that waited, and with confirmed messages undelivered. Those scenes have no operator.
We played all four again at 858eb14, on one core each, with one more step: after two minutes of waiting, the script runs the command that status advises.

Each stops at the same event. One node is killed, and up to 3 s later two others, or all, lose power. One of those returns with an empty disk, and every other node with its own.
That is [a power cut beside a wiped disk](../docs/internals/rejoin.md#a-power-cut-beside-a-wiped-disk), which no evidence can tell from an unmounted volume. No disk was put back in time.

| storm | nodes | killed | lost power | wiped | what waited | confirmed | undelivered in the end |
|---|---|---|---|---|---|---|---|
| 2 | 8 | n5 | n3 and n8 | n8 | 12 of 92 queues | 115,019 | 0 |
| 4 | 6 | n1 | all others | n3 | the metadata, and so every queue | 8,751 | 0 |
| 6 | 3 | n1 | both others | n2 | the metadata, and so every queue | 8,036 | 0 |
| 8 | 8 | n5 | n1 and n7 | n1 | 13 of 92 queues | 125,611 | 0 |

Status was critical each time, with a `copies_waiting` warning that named the wiped node and advised `drover proceed-without` for it alone. One such command, with `--accept-risk`, ended each wait:
the cluster had converged, and every queue served, about 2 s after its answer at the latest. Every confirmed message was then delivered, with no fault of order or flags. So this is the documented wait, and not a bug.

The fifth, storm 12, is the same. Of three nodes, n3 is killed, and then n1 and n2 lose power. n2 returns empty, and the metadata waits for its disk. 136 of 11,821 confirmed messages stayed undelivered.
We then played all five to their ends, with an operator who runs the advised command after 40 s. Eight waits arose, each after a wipe, and each ended with that command. All 239,493 confirmed messages were delivered, in order and rightly flagged.

**The wait is needed.** Call the wiped node A, and let B be the others of some majority with A that lost power: one node of three, or two of the metadata's five. These histories end with the same disks and marks on every node that runs:

| | the storm | its twin |
|---|---|---|
| 1 | One node is killed. A and B go on. | The same. |
| 2 | A and B lose power, and perhaps all others. | The others lose power as in the storm, or are cut off from A and B. The disks of B are copied. A and B commit one more write, answer the client, and lose power. |
| 3 | A's disk is wiped. | B is put back to the copy, and A's volume fails to mount. |
| 4 | All start. A has an empty directory. | The same. |

In the twin only a minority has lost anything, and A's disk has the write. So promise 1 requires the wait, as do P49 and P50 of [the list](../test/promises/PROMISES.md). The nodes cannot tell which history they are in, so they wait in both.
In storms 2 and 8 that write is a message. In storms 4, 6 and 12, and in a later blackout of storm 2, it is a write of the metadata, such as a queue's declaration or its move, and every restarted copy waits for the metadata.
`TestAWipedDiskCannotBeToldFromAnUnmountedOne` plays both histories for a queue, and `TestTheMetadataCannotTellAWipedDiskFromAnUnmountedOne` for three and for five voters. Both are in `internal/server/core`.

## Overload that outlasts its cause

**The scenes with 200 nodes say nothing.** They want 12 quiet cores, and had 5 busy ones. At 59ef3fd their control failed, by taking 12 s where 10 are allowed, and the other two could not be staged.

A smaller scene took their place. Of 48 nodes with 4,800 queues, only two ran at a time for 35 s, for 100 ms each. Within a second of the end, all 192 queues of a sample served, and the cluster had converged.
That does not show what [1,000 nodes](thousand-nodes-down.md) do.

## Backlogs that stayed unread

Twice a storm on an overloaded machine had ended with a backlog unread. We looked for a stall in three ways.

| | result |
|---|---|
| Five storms of [the promise check](promise-checks.md), each with all its nodes and clients on one busy core: seeds 7118 to 7120 just before c66dee4, and 7218 and 7219 at 59ef3fd | No promise was broken. |
| `TestNoConsumerStallsOnceStarvationEnds`, which is new: 6,000 seeds just before c66dee4 | Six failed, each because one of the test's own delays outlasted its wait. It now waits for them. |
| Reading the way of credit, prefetch, pings, fences and cold reads | [Waiting publishes kept new consumers out](bugs/publishes-keep-consumers-out.md), and [a consumer could be overtaken](bugs/overtaken-behind-a-full-window.md). Both are fixed. |

The first of those stalls ends when publishing does, or after 30 s. So it can leave a large backlog, but does not explain one that stays unread for longer after the publishers have stopped.
