# `recover` called a copy complete up to a time after messages that it lacked had been confirmed

Status: fixed

## How it showed

An independent check of the operator's tools had 100 messages wait in a delayed exchange. They reached their queue while one copy was down, and the other two were then lost. `drover recover` called that copy complete up to 7 s after their confirms.
It had none of them, and the runbook has publishers send again only what was confirmed later.

## Cause

The time is that of arrival in the queue. The command and the runbook took it for that of the confirm.

## Fix

There is no `as_of` in a vhost that has a delayed exchange, or a queue with a dead-letter exchange, or if the metadata does not say. The time of arrival has a field of its own, `arrived_as_of`, and the command says what it means.

No true time can be worked out: the lost messages have left their source, and nothing records how long they had waited there. The whole vhost counts, since bindings may have changed. A source that has been deleted since is missed.

## Test

`cli`: `TestNoCopyIsCalledCompleteUpToATimeWhereMessagesArriveAfterTheirConfirms`.

## Cost

A program that reads `as_of` finds it left out in more cases.
