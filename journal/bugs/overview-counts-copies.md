# The overview counted copies as publishes, and its rates and growth were wrong

Status: fixed

## How it showed

An independent check that ran a fleet of devices sent one notice to 200 queues. `publish` rose by 200, and fell to 0 when they were deleted. RabbitMQ says 1.
A steady 30 messages a second over 600 queues showed as 26 in and 44 out, and a backlog of 6 as shrinking by 18 a second. A queue at its length limit showed as growing by 58.

## Cause

The sums came from the queues' own counts. Each queue's rate is measured over one gap between its reports, and shown during the next, so the sum is biased when the gaps depend on the traffic.
Growth was publishes less deliveries, which knows nothing of limits, TTLs and purges.

## Fix

The overview and the vhosts take all their counts from the gateways, which already had them.

Growth is measured from the depth. My first idea, the change over the last gap, has the same bias: a message's coming is shown for one second and its going for seven.
So each change is spread over 7 s, and what a new report cuts short is carried into the next rate. Every change is then shown exactly once, and sums are right.

It costs 8 bytes for each queue in use at the metadata's leader. Growth takes about 20 s to follow a new pace, and shows as 0 while that leader runs v0.7.0. The overview's counts no longer outlast a restart.

## Tests

`interop`: `TestTheOverviewCountsABroadcastOnceAndKeepsItWhenItsQueuesEnd`, and `TestRabbitMQ4CountsDropsAlike` beside RabbitMQ.
`controller`: `TestGrowthIsTheChangeInDepthHoweverMessagesLeave` and `TestAQuietQueueThatIsEmptiedAgainHasNotGrown`.
