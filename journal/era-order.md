# Which of two recoveries wins

## The problem

An era began at the Unix time of its recovery. So when an operator recovered a queue from copy A, lost A, and recovered it again
from copy B on a machine whose clock was behind, B's era was the lower. When A returned it overruled B, and all that B had
confirmed was erased. `TestTheLaterOfTwoRecoveriesOfAQueueWins` plays this with a clock that is an hour behind.

## The options

They were weighed by counter-example, not by measurement.

| option | why not |
|---|---|
| A random jump | the two eras differ, but the earlier recovery wins half of the time: worse than a clock that is mostly right |
| One counter for the cluster, in the metadata | it must step over the eras that a group begins alone (`member.NextEra`), and 12,000 such steps in one `--all-blocked` would exhaust 64 bits |
| The queue's generation as the counter | recovered metadata sets every generation, and could set one back |
| **A reservation for each queue in the metadata (`meta.ReserveEra`)** | chosen. Recovering a queue needs the metadata anyway, for the login and the record |

The metadata cannot ask itself. But its recovery asks every node, and each node keeps on disk the latest era in which it followed the
metadata. They also give their queues' highest term, since the lost entries may have held reservations.

## What remains

If no node that answers has ever heard of the earlier recovery of the metadata, nothing can order the two, and chance does.
They still differ, so one overrules the other, and they never pass for one history.
