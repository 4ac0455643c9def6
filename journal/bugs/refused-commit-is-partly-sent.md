# A commit that a limit of routing refused was carried out in part.

Status: fixed

## How it showed

Found by reading, and then shown in a test. A transaction held two ordinary messages, and a third with too many keys in `CC`, or one that was too costly to route. The commit was refused with 406, and the first two were in their queue.

## Cause

A commit first checked only the exchange that each message named. The other limits were found as the messages were sent.

## Fix

A commit first routes all its messages without sending them (`broker/rehearsal.go`), and checks them against the same limits as a publish.

## Test

`broker`: `TestACommitThatALimitOfRoutingRefusesSendsNothing`.

## Cost

A transaction's messages are routed twice. A commit can still be partial if a queue refuses a message or fails, or if bindings or limits change in between.

## Attack

By an independent tester, at `a69d725`. Holds, at `a69d725`. Fifteen kinds of transaction ran once on each build, through missing, internal, alternate, delayed and 300 chained exchanges. Those that a limit refused sent nothing, where the earlier build sent their first message, and the others gave the same answers and counts. Commits of 2,000 messages that were costly to route took about three times as long. The test fails without the check.
