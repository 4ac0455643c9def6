# The verdict on each loss and wrong answer of v0.5.0

An independent review of v0.5.0 listed 37 ways to lose a message or to get a wrong answer. This page says what became of each.

## Losses

**1. A closing library's requeues drop jobs at a delivery limit.**
Fixed, both the late cancel and the letter without a route: [a delivery limit never drops](a-delivery-limit-never-drops.md).

**2. A failed commit loses a deleted queue's job, also at a lone node's stop and in the race with a stop.**
Fixed under cluster version 5. The [closed queue](closed-queues.md) keeps the job until its worker has settled it, and quarantines it if the worker fails. **An exclusive queue that is given up with its node is the exception:** see 20.

**3. A lingering queue confirms and drops jobs.**
Fixed under cluster version 5. No queue lingers: a [closed queue](closed-queues.md) has no name and no bindings, so a later job goes to an alternate, is returned, or has no route.

**4. A delete drops waiting dead letters, and commits' results, after 10 s. It is filed as behaviour.**
Fixed under cluster version 5. A [closed queue](closed-queues.md) passes them on, however long that takes. A plain delete still drops a letter that has no route at all, and an operator can drop the rest with a second delete.

**5. AMQP 1.0: an ack crosses its result's rejection.**
**Not fixed, but for Qpid JMS. It is the client's contract,** since [a written outcome counts as told](a-written-outcome-counts-as-told.md). A worker that sends unsettled and ignores outcomes is less protected than in v0.5.0. Its frames are those of a sound session with an unrelated publisher. Qpid JMS loses no job, also with several results, unless it is given `jms.forceAsyncSend`.

**6. AMQP 1.0: the result has no route.**
**Not fixed. It is the client's contract:** a message without a route is dropped. A worker that announces to nobody sends the same frames, and an independent attempt to refute that failed.

**7. AMQP 1.0: the result is for a full queue that the session consumes. `TestAnAckThatArrivedBeforeItsResultWasRejectedIsUndone` requires this loss.**
Fixed for Qpid JMS, whose job now comes again, and that test is gone. **For other clients it is not fixed, and is the client's contract. That is a choice:** the ack could be undone if it arrives before the rejection. We [built that](a-written-outcome-counts-as-told.md#options). It repeats the jobs of sound sessions, and the worker still lost 90 of 100 jobs in 10 s.

**8. A removed node confirms.**
Gone. [No client is served under version 3](serving-one-old-version.md).

**9. `republish` misses new de-duplication.**
Gone, as 8.

**10. `republish` gives a later TTL.**
Fixed, since [tools mark what they bring](tools-mark-what-they-bring.md). A message that takes a later TTL goes to the quarantine. An unfinalized cluster is refused, and RabbitMQ needs `--allow-drops`, with which it can still happen there.

**11. An older queue drops letters under a skipped policy.**
Fixed from cluster version 5: [its letters wait for a route](bugs/older-queue-drops-letters-under-a-skipped-policy.md).

**12. A purge or cancel that is held back drops later messages.**
**Not fixed for bytes that a proxy or a network holds back, nor for `no-wait`.** That is the client's contract: a request that got no answer may still take effect later. Fixed where the node can see the hang-up, after a pause of any length: [such a request is withdrawn](abandoned-requests.md).

**13. A silent *client's* auto-delete queue confirms mandatory jobs, and ends with them. Only a failed *node's* are kept.**
Fixed under cluster version 5. If the last consumer's connection broke, or the node closed it, the queue [keeps what it keeps for a failed node](closed-queues.md#what-an-end-drops). What is left when a client cancels or closes in order is dropped, which is what auto-delete means.

**14. An import makes a queue with a misspelt route.**
Fixed from cluster version 5: [the queue keeps its letters](bugs/import-takes-a-misspelt-route-in-arguments.md) until the route exists.

**15. A move from RabbitMQ strips AMQP 1.0.**
Not fixed, by choice. Every move from RabbitMQ 4 now says that it converts. To read each batch over both protocols might find those messages, but [a first attempt](bugs/migrate-from-rabbitmq-strips-amqp-1-0.md) flagged the whole backlog as repeats, and a second every dead letter.

**16. A backup or move forgets that a job is in doubt, or would be stranded (a lead).**
The doubt is fixed: [a delivery limit never drops](a-delivery-limit-never-drops.md), so there is no such mark to forget. The mark of a job that would be stranded: Fixed, since [tools mark what they bring](tools-mark-what-they-bring.md). That mark is stronger than the two that were forgotten.

**17. `migrate` lets a policy's TTL dead-letter older messages (a lead).**
Fixed as a loss, since [tools mark what they bring](tools-mark-what-they-bring.md). RabbitMQ does not show which messages are older than a policy, so they still take its TTL, and end in their dead-letter queue or the quarantine.

**18. A raw worker's acks count once its result's queue is deleted (a lead).**
Fixed for Qpid JMS, whose job comes again when its link ends. **For other clients it is not fixed, and is the client's contract.** That is a choice for acks that cross the link's end, which could be undone at the price of repeating a sound session's jobs whenever a caller leaves.

**19. amqplib's close hides dropped, unconfirmed publishes.**
Fixed for a channel that also consumes, and for an exclusive queue. **The rest is not fixed, and is the client's contract:** only a confirm says that a message is safe. [The library discards what it has buffered](bugs/amqplib-closes-a-blocked-connection-in-silence.md#can-a-broker-avoid-the-rest), so no broker sees it. What has reached a node is still dropped beyond its bounds on memory.

**20. An exclusive queue has one copy, and goes 10 s after its node. A dead node's auto-delete queue ends with its broadcasts. Backups omit exclusive and server-named queues.**
**Not fixed.** AMQP requires that an exclusive queue ends with its connection, so some bound on a silent node is needed. One copy and 10 s are a choice: three copies would make each such declare, which many clients make for each request, cost what a durable one does. A job of such a queue that is given up is lost with its uncommitted result.
A dead node's auto-delete queue still ends with its broadcasts. A subscriber that would have read them looks like one that never returns, and to keep them would store a copy of everything for each that has gone.
Backups omit exclusive queues, since no client could ever read a restored one.
They now take a server-named queue if it is durable and not auto-delete.

**21. Auto-ack; direct replies; a delayed message without a route; a TTL that outlasts its policy's route.**
[Fixed](messages-that-lose-their-route.md) for a delayed message that is mandatory, and for a TTL that outlasts its route: both go to the quarantine. **Not fixed, and the client's contract:** auto-ack, direct replies, and a delayed message that is not mandatory. An independent attempt to refute those failed.

**22. A majority of disks or machines goes back in time.**
Not fixed, since [no broker can](what-no-broker-can-do.md): the restored machines hold, bit for bit, what they would after a power cut in which the message was never sent, and must serve then. It is noticed if any running node or anchor remembers them. Promise 1 excludes a majority that fails together.

## Wrong answers

**23. An ending queue nacks the alternate's jobs (P207).**
Fixed. Such a publish [is routed again](closed-queues.md#a-publish-that-meets-an-end), and P207 has its first wording back.

**24. A broken link nacks after a redeclare.**
Fixed, as 23. The publish is flagged, since the old queue may have delivered it. **That has a price:** a transactional worker can commit both copies, and no client is told.

**25. `reject-publish` is passed by a deleted job's results (P20).**
Fixed under cluster version 5. The commit is refused like any other, and its job stays safe in the [closed queue](closed-queues.md).

**26. It is passed by a restore, and by broadcasts to a silent node's subscriber.**
**Not fixed, and P20 now speaks of publishes to a queue whose consumers are in reach.** A restore brings back what was held, which is a requeue, and that passes the limit in RabbitMQ too. For broadcasts it is a choice: a limit, no nack and no gap cannot all hold, and we would not have a dead subscriber fail the broadcasts of others.

**27. A lost permission costs attempts after five minutes (P194).**
Not fixed: [some bound is needed](bugs/lost-permission-charges-after-five-minutes.md), or one bad job blocks its queue. P194 now names the five minutes. The attempts can no longer lose a job, since a delivery limit never drops.

**28. An abandoned declare or bind undoes a delete.**
Fixed for a request that asks for an answer, once its hang-up has reached the node: [it is withdrawn](abandoned-requests.md). **Not fixed for bytes that are held back, nor for `no-wait` in a pause,** which v0.5.0 withdrew after half a second. Both are the client's contract.

**29. A sound AMQP 1.0 session beside a refused publisher has finished jobs quarantined: 10 of 10 (run).**
Fixed: [a written outcome counts as told](a-written-outcome-counts-as-told.md), so no ack of such a session is undone, and nothing is quarantined. The stall in which a refused result repeated other jobs has gone with it.

**30. `move-back` goes round a loop once; it leaves a letter with full headers.**
Fixed. The name of the queue travels in an envelope. `move-back` [undoes only the latest death](tools-mark-what-they-bring.md#move-back-undoes-one-death), and says so at a second try.

**31. Letters pass three times a vhost's limit (P211).**
Fixed, once the upgrade is finalized: [letters spend room only from grants](grants.md). Publishes take no grant, so several nodes' publishers can still pass the limit itself, as documented.

**32. A small queue takes a drain's room (P157).**
Fixed: [each node is told the earmarks of its own queues](earmarks.md#each-node-gets-its-own), so all are named. Two relatives in placement groups were found, and fixed with it.

**33. Queues wait after a blackout beside a dead node (P31, P94).**
The wait stays, by choice. Serving after such a blackout, serving when the dead node returns in place of another, and losing nothing to restored disks [cannot all hold](what-no-broker-can-do.md), and Drover keeps the last two. P31 and P94 now say so, and the operator is [shown the evidence](evidence-for-an-operator.md) with which to end the wait.

**34. `links_slow` names sound nodes.**
Fixed for the warning, by [one verdict on health](one-verdict-on-health.md#links): it names a node only after 3 s in which most peers have not reported slow links too, and otherwise says that links are slow and names nobody. The handover of leaders must be prompt, so it can still be needless.

**35. Flagged repeats after a short cut. A key is held twice after a pause. A hash exchange's keys move.**
**Not fixed. They are the client's contract.** A paused node and a dead one look the same, so a queue must either stop or repeat what that node held, flagged, and a key moves on with it. Two parts are choices. A cut of under 2 s could be ridden out, if every client waited as long after a real failure. Keys that move at a bind could wait for their old queue, if a new worker helped only once the backlog had gone.

**36. A huge commit, or one with several sources, is not atomic. De-duplication forgets beyond its size.**
**Not fixed. They are stated bounds, and choices.** A huge commit could be stored in several entries, and further sources could ask the first, but we built neither. Both now end either in a `tx.commit-ok` that is [true for every ack](jobs-that-come-again.md), or in an error. A fault in between repeats jobs, flagged, and loses none. De-duplication could hold publishers at its size, and forgets instead.

**37. v0.4.0's `inspect --salvage` calls newer queues empty.**
Not fixed, by choice. The wrong answer is that of a released binary, and only a newer format in a segment's header stops it. [Neither way to put one there](serving-one-old-version.md#the-logs-header-stays) was worth its risk.

## Leads

**A login was refused after its permission was given.**
Reproduced, and [fixed for logins](bugs/login-refused-after-its-permission.md). Not fixed for an operation just after a permission was widened through another node.

**An auto-delete exchange outlived its last queue.**
Reproduced, and not changed. [It takes a fault and a second declare](exchange-outlives-its-queue.md), and leaves an empty exchange that goes with its next subscriber.
