# An import makes a queue whose own limit sheds into a misspelt dead-letter route

Status: fixed

## How it showed

This is the rest of [a bug that is fixed for policies](import-sheds-into-a-misspelt-route.md). The import drops no existing message, but the new queue later drops what it sheds, as it would in RabbitMQ.

## Cause

The import checks only the routes of limits that policies set.

## The first fix

The import [reads the catalog back](import-reports-without-reading-back.md), and walks the route of each of the file's queues that sheds under its arguments. It lists those whose route reaches no queue, and so exits with 3.

The queue is still made. An argument cannot be left out, since the application's declare would then be refused, and to leave the queue out would drop all that is published to it.
A broker's export is not judged, since its queues shed just so at their origin.

So the loss is announced, and can still happen: of three confirmed messages under a limit of one, two were dropped. That breaks P186 for a limit in a queue's arguments.

## What was tried

A refusal of the whole file was built: for a file that is no export, `run` called `listUnrouted` on the catalog joined with the file, before `hold`, and refused if that listed anything. The misspelt file got 409, nothing was made, and the test of the loss passed.

It was not kept, since it also refused a file whose application declares the route later. That file works in v0.4.0 and today, and loses nothing. With the refusal none of its queues was made.
Nothing in a file or the catalog tells the two apart: both name a route that does not exist yet.

One cure was not built. The queue could keep the letters that find no route, or send them to the quarantine, as older queues do after a recovery of the metadata. That needs a replicated mark on the queue, which exports and backups carry.

## Fix

That cure is now built, as an argument. The import adds `x-keep-unroutable-letters` to such a queue, whose letters then wait for a route. Exports and backups carry it, and no redeclare compares it.
[The design](../tools-mark-what-they-bring.md#what-was-guessed-wrong) says why it is not the strategy `at-least-once`.

## Test

`interop`: `TestAnImportedQueueDropsNothingIntoAMisspeltRoute`, `TestAnImportListsAQueueWhoseOwnLimitShedsIntoAMisspeltRoute` and `TestAnApplicationMayDeclareAnImportedQueuesRouteLater`.

## Cost

A hand-written file whose applications have yet to declare the route exits with 3. The queue grows until its route exists, and no warning names it.
After that the quarantine gets its letters without a route, until a policy gives the queue the strategy `at-most-once`.
