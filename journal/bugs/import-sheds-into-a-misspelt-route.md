# An import set a limit whose dead-letter route had a misspelt name

Status: fixed

## How it showed

An independent check of the known bugs misspelt a policy's exchange, and then a binding's source. Each time 15 of 20 messages were dropped.

## Cause

The import knew only of parts that were wanted and not made. A name that nothing declares was never wanted.

## Fix

It walks the route as the broker would, with the letters' key if they have one, and leaves out a new policy that sheds into a route which reaches no queue.
A policy that matches no queue is set, so a file can still come ahead of its applications. A broker's export keeps its limits for the queues that it makes, since they shed just so at their origin.

## Test

`rabbit`: `TestAnImportSetsNoLimitWhoseRouteIsMisspelt`.

## Cost

A route that applications declare after the queue needs its policy set by hand. A limit in a queue's arguments is not checked.
