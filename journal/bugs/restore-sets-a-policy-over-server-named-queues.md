# A restore set an old policy over a live server-named queue

Status: fixed

## How it showed

An independent check of upgrades and backups restored one queue beside a server-named one. A policy that had been deleted came back, and that queue lost 90 of 100 messages.

## Cause

The restore went by an export to tell whether a vhost is in use. That leaves out exclusive and server-named queues.

## Fix

It also asks for the queues of each vhost that looks unused.

## Test

`backup`: `TestNoPolicyIsSetOverAServerNamedQueue`.

## Cost

One request for each such vhost.
