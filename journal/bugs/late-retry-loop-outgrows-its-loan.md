# A retry loop that is set up after its backlog stops if its records outgrow the vhost's loan

Status: open

## How it showed

It follows from [the bound on the loan](loan-passes-a-vhosts-limit.md). A vhost holds 20,000 small messages under a limit of 1 MiB. A policy then gives them a retry queue with a name of 255 bytes, and each is rejected twice.
The retries stop until the limit is raised. None is lost, and `vhost_full` says what helps. A loop whose letters go to two queues with a TTL and a dead-letter exchange gets no loan, and stops sooner.

## Cause

No room was kept for the records of these deaths, and [all of them are stored at once](retries-stall-a-full-vhost.md#what-was-tried-before). So the letters must wait, or pass the limit by a factor that the tenant chooses.

## Fix

A loan that only the disk bounded was tried, and let any tenant pass its limit without end. A smaller stored form of `x-death` would let more loops through, and has not been built.

## Test

`broker`: `TestABacklogWhoseRecordsOutgrowItsLoanGetsThroughARetryLoop`, which is expected to fail.
