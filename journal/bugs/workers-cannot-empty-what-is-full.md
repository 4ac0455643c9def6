# Workers cannot empty a vhost or a disk that their jobs have filled.

Status: fixed

A worker's results now use their vhost's floor on a full disk, and a bounded advance in a full vhost: see [the ledger](../room-ledger.md). Acks still wait for them. The test below passes unchanged, and `TestAWorkerEmptiesTheDisksThatItsJobsHaveFilled` is new. The rest of this entry is from when the bug was open.

## How it showed

An independent check let a producer fill the queue `jobs` until it was blocked. Then a worker without confirms published a result of two bytes for each job, and acked the job. Another client consumed the results.

| three real nodes | v0.3.0 | with [promise 7](../acks-behind-publishes.md) |
|---|---|---|
| `max-stored-bytes` of 4 MiB, 600 jobs of 10 kB | all done | one prefetch, and then nothing |
| disks of 400 MB, default flags, 5,000 jobs of 100 kB | all done | one prefetch, and then nothing |

Nothing is lost. But nothing ends the wait either, except an operator who raises the limit, adds space or takes jobs away.

## Cause

The result waits for room, the ack waits for the result, and only the ack frees room. In v0.3.0 the ack passed the result, which is how it lost jobs. A worker that waits for confirms has always stopped here.

## Options

Dead letters met the same cycle, and have an answer for each limit. Neither is in use for results.

- **A vhost:** letters may take it past its limit, by a bounded amount. A channel could earn such room by the bytes of the deliveries that it holds. The gateway would then have to block channels, not connections. It needs a cap, since a client can give a delivery back.
- **A disk:** a queue that holds under 1 MiB takes letters past the alarm. One that also has a consumer could take publishes. That needs no new message between nodes, but many such queues could use up the room that other vhosts borrow.

The second was tried, as one condition in `leader.refusal`, ahead of the loan:

    if stats := l.state.Stats(); stats.Consumers > 0 && stats.Bytes+int64(l.waitingBytes)+aheadBytes+bytes < lettersPastAlarmBytes {
        return ""
    }

All 5,000 jobs were then done, in one run. It was not kept, since nobody has tested what it costs other vhosts. It also keeps `TestAWorkerLosesNoJobOnAFullDiskWhenItsNodeRestarts` from staging a blocked worker.

## Decision

The wait stays for now. RabbitMQ blocks the same worker, and a channel that only consumes still empties the disk. Both options would add one more place that decides about room, and seven do already.
The planned single ledger of room is where a result should be charged against the job that its ack will free.

## Test

`broker`: `TestAWorkerEmptiesTheVHostThatItsJobsHaveFilled`, which is expected to fail. The case of the disks has no test yet.
