# Any user could freeze a node for 6 s by reopening one channel number.

Status: fixed

## How it showed

A client opened a channel, declared and closed it 60,000 times without waiting. Another vhost waited 6.3 s for a confirm. It now waits 0.2 s.

## Cause

At each close, all that waited behind it was received again, one event at a time, and copied to the next channel of that number.

## Fix

The next channel takes over the list whole.

## Test

`gateway`: `TestReopeningAChannelDoesNotCopyAllThatWaits`.

## Cost

None.

## Attack

An independent check ran it again, and another vhost waited 0.3 s for a confirm. It tried no variant.
