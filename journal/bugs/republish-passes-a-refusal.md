# `republish` reordered messages at a full queue, and the `--skip` that it advised repeated them.

Status: fixed

## How it showed

Found by an independent tester of the operator's tools. The queue had `reject-publish` and a consumer. Of 2,000 messages 21 to 59 came twice, and some first copies came out of order.

## Cause

It sent 256 messages at a time. The queue took some of those behind the first that it refused.

## Fix

It waits for each confirm. AMQP does not tell a client whether a queue can refuse, and a nack in an election has the same effect, so that holds for every queue. `--window` sends more at a time.

## Test

`interop`: `TestRepublishLetsNoMessagePassOneThatIsRefused`.

## Cost

One message for each commit, which is some hundreds a second on a disk that syncs in a few milliseconds. `--window 256` has the former speed, and the former risk.

## Attack

By an independent tester, at `f25eda3`. Holds. Through 38 refusals by a full queue, 1,000 messages came once each and in order; with `--window 256` five came twice and the order broke, as documented. Through eight kills of nodes, 4,000 came in order, with one repeat and no loss.
