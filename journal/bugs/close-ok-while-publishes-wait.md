# A close got a clean close-ok while its publishes waited for a queue without a majority, and they were then dropped.

Status: fixed

## How it showed

Found by an independent tester of clients. A job sent 100 messages without confirms to a queue that had no majority, and closed its connection. It got close-ok after 6 s, and none of them arrived, in 3 runs of 3.

## Cause

[The earlier fix](close-ok-drops-the-rest.md) counted only what still waited in the gateway. Publishes that the broker had taken were cut loose after 3 s for the channel and 3 s for the connection.

## Fix

They count too. The close waits until each has been answered, and gets 320 after 10 s without progress.

## Test

`gateway`: `TestACloseWaitsForAPublishThatItsQueueHasNotAnswered`.

## Cost

Such a close takes 10 s and not 6, and the connection's exclusive queues last as long. It also gets 320 if its publishes do arrive later, as after a wait for a full disk, or for a dead subscriber's queue to be given up.

## Attack

By an independent tester, at `4edd2b7`. Holds in part, at `4edd2b7`. The finder's scene now gets 320 after 10 s, for 3 queues of 3. In plain use, 2,967 closes behind twenty kinds of work all got close-ok within 1.6 s, and so did 2,928 while other nodes were killed, stopped and paused. Every counted message arrived. But a publish that is given up after 30 s counts as answered. So a close that came 22 to 26 s after its publishes waited, and then got close-ok with 0 of 100 delivered, as did a job that had published for 25 s and closed at once, in 2 runs of 2. A close that comes after they were given up gets close-ok too. The test fails without the fix.

That is mended: a publish that is given up for an outage while a close waits gets it 320 (`TestOnlyAnOutageGivesAPublishUp`, `TestACloseSaysThatAPublishWasGivenUpWhileItWaited`). In the tester's scene only the close that came after every publish had failed still gets close-ok.

By an independent tester, at `7114999`. The mend holds, at `7114999`. In one run of the late closes, all seven that came while publishes waited got a close from the node, and only the one that came after every publish had failed got close-ok, as documented. In plain use 3,332 closes all got close-ok within 1.2 s, and so did 3,058 within 2 s while other nodes were killed, stopped and paused. Every counted message arrived. Both tests fail without the mend.
