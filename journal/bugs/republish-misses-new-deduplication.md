# Beside nodes of v0.4.0, de-duplication that is turned on later can drop republished delayed messages

Status: fixed

## How it showed

By reading [the fix that lets such messages in](republish-refuses-plain-delayed-messages.md). A real node of cluster version 3 then showed it.

## Cause

Under cluster version 3, no entry can exempt a delayed message from de-duplication. The node looks for such queues only once, when the command starts.

## What is fixed, and what is left

Under cluster version 3 the node puts a mark into the message's hidden trail, which v0.4.0 stores, hides and ignores. A leader of this release sees it when the message is due, and passes it on as it does a dead letter. No entry changes.

A leader of v0.4.0 exempts only a message with `x-death`. To add that header would show consumers a death that never was. To refuse all such messages was built, and stopped files that v0.4.0 took.
So it can still happen if such a node leads the exchange's queue when the message is due. The queue must have stored the same ID since the command began, so it would have dropped the original message too.

## How it ended

No node [shares a cluster with v0.4.0](../serving-one-old-version.md) any more, or serves clients under its version. Marks that were stored then are still honoured.
