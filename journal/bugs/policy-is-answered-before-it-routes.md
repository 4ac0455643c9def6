# A policy's alternate exchange was answered before a node that was cut off routed by it

Status: fixed

## How it showed

An independent check of routing cut a node off, gave an exchange an alternate by policy, and repeated the request after a second. The repeat was answered at once, and the node then confirmed and dropped 100 of 100 messages.
So it did when the metadata's leader died during the first request. With several policies at once it dropped up to 8 of 144.

## Cause

The answer waited only for the leases on the exchanges that its own sweep had changed. A repeat and a new leader found nothing left to change.

The same mistake was in four other places: the repeated deletion of a vhost, the making of a vhost or an exchange whose namesake had only just been deleted, and the phases of an import under a new leader.

## Fix

One function, `lessor.whenHeeded`, says for every command [whose leases it waits for](../answering-a-policy.md). It goes by what the command asks for. The matcher no longer knows of leases.

## Test

`controller`: `TestNoAnswerPassesAChangeThatAHolderHasMissed`. `sim`: the storm `Policies`, of which 8 seeds in 60 failed before.

## Cost

A change of policy may wait up to 5.25 s for an unrelated change of routes in its vhost, if a node that is cut off has missed that.
