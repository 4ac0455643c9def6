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

## Attack

By an independent tester, at `f2c8017`. Holds on the wire, but not for Java. All 30,000 binds and publishes were carried out before a close-ok after 110 s (a first run, on a busier machine, outlasted the script's 150 s). An orderly stop during that close gave 320, and the node exited 11 s after the signal. In a full vhost, Go and py-amqp report the 320, and pika waits and loses nothing. Java's `close()` still returns normally with 0 of 100 delivered (3 of 3, once during an orderly stop). amqplib returns within two seconds on a blocked connection, with nothing delivered, on both builds. Publishes that were held by full disks all arrived after the close.

By an independent tester, at `f25eda3`. On real processes, in a full vhost and also during an orderly stop, Java's `close()` now throws (3 of 3), though it reports the end of the stream and not the 320. Go and py-amqp report the 320, and pika waits or reports the stop. amqplib still returns normally within a second, with 0 of 100 delivered (2 of 2), as it did before. With full disks all five libraries closed normally, and all their messages arrived. The long close of 30,000 binds was not run again.

The Java client was mended between those two attacks. amqplib still returns from its close at once on a blocked connection, as it did before.
