# Over AMQP 1.0, a result is taken in exchange for its job

## The problem

A worker sends its result unsettled, and accepts its job without reading the outcome. An independent check gave one 100 jobs and a queue of results that takes 10: 90 jobs were gone. With a missing binding, 50 of 50 were.
v0.5.0 undid such acks or quarantined their jobs. That [harmed sound sessions](a-written-outcome-counts-as-told.md), since the refused message may be another publisher's. So a new rule may repeat no job and quarantine none.

## The rule

The ack always counts. If it has overtaken the outcome, the client cannot have read that, and one message is stored for each such ack ([trade.go](../internal/frontend/broker/trade.go)).
A full queue takes it beyond its limit, as it takes a commit's result. The quarantine takes one that had no route. One message comes and one goes, so the vhost stores no more of them than before.

The outcome waits 50 ms, because an earlier attempt showed that without a wait the ack loses the race now and then. A session that has not used eight waits in a row gets no more. The wait also lets a session of Qpid JMS show that it reads no outcomes.

| the check's scene, on three nodes | gone before | gone now |
|---|---|---|
| a full queue, 100 jobs | 90 | 0 |
| no binding, 50 jobs | 50 | 0 |

## Options

None of these was built.

| option | why it lost |
|---|---|
| Keep the result back until its queue has room | A session whose publisher floods a full queue would finish no job. |
| Quarantine the refused result | It keeps the limit exact. But a sound session sends that message again, and leaves an operator a copy for each ack. |
| Take all messages ahead of the ack | It saves a job's several results. But one ack would let in 4,096 messages of a flood. |
| Wait 2 s, as v0.5.0 did | It saves slower workers, and delays each rejection of a sound one by as much. |
| Follow the outcome with an `echo` | It shows when the library has read the outcome, and not whether the application has. |
| Keep every result without a route | A worker that announces its jobs to nobody would fill the quarantine. So broadcasts and replies to server-named queues are left out. |

## What it costs

- **A session that consumes, and also floods a full queue, passes that queue's limit at the rate of its acks.**
- A later message can pass such a result. Ours at first was `accepted` all the same, and an independent check saw up to 40 of 400 out of order. It is now stored, flagged, and `rejected`, so a client that sends it again has it twice.
- With `reject-publish-dlx`, the same check found 45 of 50 results both stored and dead-lettered. The queue now refuses the second try, but only under cluster version 7.
- In a full vhost the result waits for room. If its worker leaves meanwhile, the ack is undone. At first it counted, and that check lost up to 18 of 20 jobs.
- A worker that announces to a direct exchange without a binding, unsettled and without waiting, fills the quarantine.
- [A late ack, or a job's second result,](bugs/late-ack-follows-an-unread-rejection.md) is not covered.

## Weighed again

The rule bred four bugs, and then [a fifth](bugs/traded-result-takes-another-route.md). All but one were in the second try, so we asked whether that should go.

| option | code | a worker that ignores outcomes | a sound session that floods a full queue |
|---|---|---|---|
| No rule | about 250 lines fewer | loses 90 of 100 jobs in the check's scene | is not touched |
| The quarantine takes every such result | about 70 fewer, with no second try and no option in the log | loses none, but an operator must move its results | leaves a copy there for each ack, which nobody consumes, until its vhost is full |
| **The second try** | | loses none, and its results arrive | passes the limit at the rate of its acks, with messages that are consumed |

The counts of lines are estimates. The first option brings a loss back, and the second harms clients that keep every rule. So the rule stays.

## Tests

`broker/trade_test.go`. The tests in `lostresult_test.go`, which require that no sound session's job is repeated or quarantined, are unchanged.
