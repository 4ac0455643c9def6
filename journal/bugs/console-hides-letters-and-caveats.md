# The console leaves waiting letters out of a delete, and hides that a policy was narrowed

Status: fixed

## How it showed

An independent check of clients found both. A form said "messages 0", and its delete dropped 50 dead letters. A policy for all queues was saved for quorum queues only, without a word.

## Cause

The count of messages leaves out those that wait to be passed on. The console never read the header `Drover-Warning`.

## Fix

The forms that delete a queue or a vhost show that count too. Every form shows the warning of its answer.

## Test

`interop`: `TestTheConsoleSaysWhatItActsOn`, in a browser.

## Cost

None.
