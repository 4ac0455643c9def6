# A retry loop that is set up after its backlog stops if its records outgrow the vhost's room for letters

Status: open

## How it showed

It follows from [the bound of three times the limit](loan-passes-a-vhosts-limit.md). A vhost holds 20,000 small messages under a limit of 1 MiB. A policy then gives them a retry queue with a random name of 252 bytes, and each is rejected twice.
The retries stop until the limit is raised. None is lost, and `vhost_full` says what helps. With ordinary names it takes a vhost that is full of messages of under about 40 bytes.

## Cause

No room was kept for the records of these deaths, and [all of them are stored at once](retries-stall-a-full-vhost.md#what-was-tried-before). So the letters must wait, or pass the limit by a factor that the tenant chooses.

## Fix

A loan that only the disk bounded was tried, and let any tenant pass its limit without end. [Packing](../loans.md#packing-in-place-of-the-loan) lets about as many loops through as the bounded loan did.
No packing ends it: an empty message takes 13 bytes, and the names and times of two deaths need not fit in twice that.

## Test

`broker`: `TestABacklogWhoseRecordsOutgrowItsVHostGetsThroughARetryLoop`, which is expected to fail.
