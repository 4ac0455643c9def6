# A worker that crashes because its results are refused can still use up its jobs' attempts

Status: open

## How it showed

An independent check of [the fix for refusals](refusals-use-up-a-workers-attempts.md) found three that still charge, as in v0.4.0. The results exceed `--max-message-size`, or come back as mandatory returns, or are refused on a second connection.
Each time, a delivery limit of 20 dropped 10 of 10 jobs within 10 s.

## Cause

A node does not know which connections belong to one worker. Nor can it tell one job with a wrong key or a huge result from a binding or a limit that fails all jobs.

## What is fixed

Such an ending charges a job nothing for five minutes from its first. A second connection is one of the same user, vhost and node that has had no job.
So a fault that is mended in that time loses nothing, and a longer one loses what the workers hold every five minutes. The cost is that a bad job of these kinds dies five minutes later, for each node that its workers use.

## Why no rule keeps all good jobs in their queue

Take two runs. In one a binding is missing for some time T. In the other the first jobs have a wrong key, and nobody will ever bind it. Until T, every frame and all stored state can be the same.
The bad job must die at some time D, so for any T above D a good job dies too. A rule can only choose D.
The same holds for a size limit that will be raised, and for a second connection, which looks exactly like another program of that user beside a job that crashes its worker.

## What is left to try

A review points out that the argument shows only that the job must leave its queue. Without a dead-letter exchange, the quarantine could keep it. That needs a new outcome in the queue's log, and was not built.
A refusal on another node still charges at once, since nodes do not tell each other of refusals.
So does a missing exchange on the worker's own connection. To excuse that for good was tried, and one bad job then blocked its queue. To put it off would delay what v0.4.0 dead-letters at once.

## Attack

By an independent review, by reasoning alone. To see whether other jobs succeed does not tell the runs apart, since all the first jobs may be bad. Nor does a binding's history, if it has yet to be made. So that stands.
That a job must be lost does not, because of the quarantine. The argument also does not cover the two cases that charge at once.

## Test

`broker`: `TestAJobIsChargedForMishapsOnlyOnceTheyHaveLasted`, and `TestARefusalOnAWorkersConnectionToAnotherNodeChargesNothing`, which is expected to fail. `gateway`: `TestTheBrokerHearsOfAMessageOverTheSizeLimit`.
