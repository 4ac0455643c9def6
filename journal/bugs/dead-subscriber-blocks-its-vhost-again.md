# A dead subscriber's messages blocked its vhost from the quarantine

Status: fixed

## How it showed

An independent check killed the node of the only subscriber of an exchange with an alternate, in a vhost that may store 5 MB. From 35 s later an unrelated queue confirmed nothing, until the quarantine was emptied.

## Cause

An unattended queue [does not count](dead-subscriber-fills-its-vhost.md) for `max-stored-bytes`. The quarantine, to which it [hands its messages](dead-workers-queue-still-confirms.md), did.

## Fix

The quarantine adds up the bytes of the stranded letters that it takes, and the vhost is not charged for those. The sum is never more than what the queue holds, so it ends when that is emptied.
An ending queue reports what it had when it began to shed in the same way. What it takes beyond that counts, since its end [can take any time](dead-workers-queue-lingers.md).

| design | why not |
|---|---|
| Keep them while they fit | The rest is lost, and a quarantine that takes all the room still blocks the vhost. |
| Leave the whole quarantine out | A client could store without limit, by crashing on messages. |

Neither was built.

## Test

`core`: `TestAMandatoryMessageIsKeptUnderAVHostsLimit` and `TestWhatAQueueTakesWhileItWaitsForItsLettersCountsForItsVHost`.

## Cost

Each failure of a node can leave a vhost up to five minutes of its subscribers' messages beyond its limit. If only those letters are removed, others inherit their room until the quarantine is empty.
After a restore from a backup they count.
