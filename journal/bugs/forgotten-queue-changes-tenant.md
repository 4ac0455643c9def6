# A queue that the metadata had forgotten was handed to another tenant, whose vhost had the same name.

Status: fixed

## How it showed

An independent check staged it in simulated time. A vhost was deleted, and made again for somebody else. The metadata then returned from an earlier backup, with the first tenant's users and permissions.
The second tenant's queues were taken back into that vhost, with their messages.

## Cause

A copy knew its vhost only by name.

## Fix

Each vhost has a random ID, which is in its queues' records and copies. If the name now has another ID, the queue is taken back into a new vhost, `NAME.recovered-ID`, in which nobody has permissions.

## Test

`TestAForgottenQueueDoesNotJoinAnotherVHostOfTheSameName`, in `internal/server/core`.

## Cost

Records, copies and the metadata's snapshot hold up to 10 bytes more. If an operator makes a forgotten vhost again while its queues' nodes are away, those queues come back in the new vhost too.

## Attack

An independent check tried the vhost `/` in simulated time: after a backup, after `drover recover --metadata`, and after the name had passed to a third tenant. The queue went to a vhost of its own each time, with its message.
