# The backlog of a delayed exchange that the metadata had forgotten was dropped between its declaration and its first binding.

Status: fixed

## How it showed

Found by an independent tester of recovery, on real processes. After `drover recover --metadata`, 50 due messages waited for their exchange. It was declared again, and bound 5 s later. None was delivered.

The tester also found that the runbook promised too much for [a renamed queue](renamed-queue-drops-messages.md). Its messages keep the TTLs with which they were confirmed, as their publisher and their queue had asked. The runbook now says so.

## Cause

The messages waited only while the exchange was missing. Its bindings can only follow its declaration, and a due message without a route is dropped.

## Fix

For ten minutes after such an exchange is declared again, a due message without a route waits, and the log says so.

To wait only for the first binding would drop the messages that need the second. To wait without end would let one message that never had a route stop the exchange for good.

## Test

`TestDelayedMessagesWaitForTheBindingsOfAnExchangeThatWasForgotten`, in `internal/frontend/broker`.

## Cost

An exchange's record has a new field. In those ten minutes, one message without a route holds up those behind it. A binding that comes later still is too late for what is due.

A letter without a route [now goes to the quarantine](forgotten-routes-drop-after-a-wait.md) when the wait is over.

## Attack

An independent tester declared the exchange while the nodes of its queue were still away. The queue was then taken back under another name, and dropped all 50 messages before the bind. The ten minutes now also begin when such a queue is taken back, and until then it drops nothing.

The tester also bound a fanout to two queues, 2 s apart, and the second got none of the backlog. Bindings count as they are when a message is due, and nothing shows that more will come.
To hold every message for the ten minutes would stop an application that has bound its exchange at once. So that stays, and the runbook says to import the exchange with all its bindings.

By an independent tester, at `57976e6`. The reported case, and an import of 30 bindings, delivered all 50. But all 50 are dropped if the exchange is declared before its old queue is taken back, and a fanout's second binding gets none if it comes 2 s after the first.
That is the attack which the paragraphs above answer.

By an independent tester, at `3dd5a69`. With the exchange declared first, all 50 messages now arrive, and one without a route lets the rest pass after the ten minutes. If the exchange is then deleted and declared again, that wait does not end.
That is mended: such a declaration begins the wait too. The test has it as a third case.

By an independent tester, at `6a83c7e`. In the finder's scene, where the exchange is deleted and declared again, the 49 messages behind an unroutable one had all arrived once the ten minutes were over (one run; before the mend none did).

The fanout's second binding is mended now. In the ten minutes a message is sent along the routes that it has, and is also kept, so a queue that is bound later gets it too. The test has such a queue, which got nothing before.
An application that binds at once still gets its first messages at once. But only 1,023 pass one that is kept, so a larger backlog waits for the end of the ten minutes.
