# A node that has just thawed admits a user who was revoked meanwhile

Status: fixed

## How it showed

An independent check of logins froze a node for 3 s, changed a password through another, began logins with the old one at the frozen node, and thawed it. They succeeded in three runs of three.
The AMQP connection stayed open, as any does after a change of password. A deleted user had 15 confirms before the node closed the connection. It was not tried on v0.6.0.

## Cause

A revocation does not wait for a node that is down. On thawing, that node takes the logins in its sockets before it has heard the feed.

## Fix

The feed notes five times a second until when it is current, and that time passes by itself in a standstill. A login that finds it passed first asks the metadata, as one that is about to be refused always did.
The node is current again once a question from after the standstill has been answered. It goes on asking for as long as it hears a leader.

If it hears none for 3 s, it admits by what it knows, since clients may log in during an outage of the metadata. It is then a node that is cut off, and lets its clients go as those do.

Two options lost. To ask before every login would put the metadata on the path of 200,000 connections. To trust the link to the leader is wrong, since that is back before the feed is.

A standstill of 0.6 s now costs each cell one question, and its next logins one round trip. Connections that were open already go on until the feed arrives.

The first version panicked on a node that thawed before it had ever been fed. Four storms of the simulator found that, which I had not run.

## Test

`core`: `TestAThawedNodeAdmitsNoUserWhoWasDeletedMeanwhile` freezes a follower and the leader, also a second time while the question is out. `gateway` and `web` have `TestANodeThatMayLackARevocationAsksBeforeItAcceptsALogin`.
Each fails without its change. The act `access` leaves logins in the sockets of a frozen process.
