# A login is refused just after its permission was given

Status: fixed

## How it showed

A check of the promises had a login refused 9 ms after its permission had been given, on a starved machine.
It repeats on three real nodes if one's links drop their packets for a moment. A permission was given through another node, and a client then opened its vhost at that one. v0.5.0 refused 11 of 12.

## Cause

Only a command that takes a right away waits for every node. A node judged a login by its own copy of the rights, which may be behind.

## Fix

Before it refuses a password, a name, a vhost or a tag, a node asks the metadata's leader a question whose answer follows all earlier updates. In the real scene none of 12 is refused now. It holds for both protocols of AMQP, and for logins over HTTP.

All refusals that wait share one question, and a node asks at most ten a second. A wrong password has served its delay and been counted by then. It is judged again only if that user's record has changed, so nobody gets a second guess.
A node that has no leader in reach refuses at once, and one that gets no answer does after 3 s.

To have every grant wait for all nodes would cover more. But one slow node would then delay each new user and permission.

## Limits

Only a login asks. For connections that are open already, and for requests over HTTP, [the grant waits](needless-refusals.md).

## Test

`gateway` and `web`: `TestALoginIsJudgedByWhatTheMetadataKnows`. `core`: `TestANodeThatCatchesUpKnowsOfAPermissionThatWasGivenBefore` and `TestAFloodOfRefusalsAsksTheMetadataTenTimesASecond`.
