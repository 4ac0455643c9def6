# A policy whose pattern was missing or misspelt was accepted, and cut every queue of the vhost.

Status: fixed

## How it showed

Found by an independent tester of clients. A policy with `"patern": "^logs"` and a length limit left an unrelated queue with 10 of its 100 messages. RabbitMQ refuses it. An administrator could also bind with `x-match: "ANY"`, which AMQP refuses.

## Cause

A missing pattern was read as the empty one, which matches every name. The binding went to the metadata without the channel's check.

## Fix

A policy without a pattern is refused, or left out of an import, which says so. The binding is checked. A later tester found that an import still took it, so that checks it too, unless the file shows that its exchange ignores arguments.

The tester also listed three differences that lose nothing, and stay: `/api/exchanges/%2F//publish` is redirected and needs the name `amq.default`; a permission that lacks a field grants nothing by it; and `amq.direct` cannot be declared over HTTP.

## Test

`rabbit`: `TestASlipThatWouldDropMessagesIsRefused`. In the tester's five cases the queue keeps all 100.

## Cost

None.

## Attack

By an independent tester, at `f2c8017`. Holds. A missing, null or misspelt pattern is refused for policies and operator policies, and left out of an import, together with a general limit that would then have cut its queue. An import still accepts a binding with `x-match: "ANY"`.

The import has since been mended.

By an independent tester, at `2855ccb`. The import's check of `x-match` holds for ordinary files, at `2855ccb`. Five invalid values were left out and reported on three kinds of headers exchange, valid ones were kept, and an import into one vhost checked it too. If a file calls an existing headers exchange `direct`, or lists it under both types, the exchange is refused but the invalid binding is made. On `amq.direct`, `amq.topic` and a delayed direct exchange, such a binding is left out and reported. The test fails without the check.

The metadata now checks `x-match` too, by the type that the exchange really has, and the test has that file.

By an independent tester, at `4edd2b7`. The metadata's check of `x-match` holds, at `4edd2b7`. A file that called a headers exchange `direct`, or listed it under both types, had its invalid binding refused and reported, and the cluster's export then imported whole (one run). But the test's new step passes without the check.

The test's step now uses an exchange of its own, as the tester had tried it.
