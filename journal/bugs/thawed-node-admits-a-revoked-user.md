# A node that has just thawed admits a user who was revoked meanwhile

Status: open

## How it showed

An independent check of logins froze a node for 3 s, changed a password through another, began logins with the old one at the frozen node, and thawed it. They succeeded in three runs of three.
The AMQP connection stayed open, as any does after a change of password. A deleted user had 15 confirms before the node closed the connection. It was not tried on v0.6.0.

## Cause

A revocation does not wait for a node that is down. On thawing, that node takes the logins in its sockets before it has heard the feed.

## What to try

After a standstill, hold logins until the feed has caught up. That wait needs a limit, since clients may log in during an outage of the metadata.

## Test

`core`: `TestAThawedNodeAdmitsNoUserWhoWasDeletedMeanwhile` is expected to fail.
