# A close was answered with a clean close-ok after 10 s, and what still waited was dropped.

Status: fixed

## How it showed

Found by an independent tester of clients. A job sent its work without confirms, and closed its connection. Of 30,000 binds and publishes 4,121 were carried out, and of 100 publishes on a blocked connection none.
Each time it got close-ok. RabbitMQ waits, and carries out all.

## Cause

The timeout of a close gave the same answer as its success.

## Fix

The wait goes on for as long as the channels' backlogs shrink. If anything is dropped, then or because a full vhost holds it, the node sends a close of its own, with the reason, and hangs up. At first a close-ok followed, and an independent tester found that the Java client took that for success. Now it throws.
It does not wait for a block to end, since that may never happen.

## Test

`gateway`: `TestACloseThatDropsPublishesSaysSo`. In the tester's scenes, cut to 8,000 binds, all are carried out, and the blocked connection gets the error.

## Cost

A close can take as long as the work before it.
