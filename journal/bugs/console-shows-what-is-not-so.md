# The console showed what was not so

An independent check found the first five. The others turned up in looking for their relatives. The scenes in `interop/clients/console/faults.js` and `exact.js` hold them.

| what it showed | cause | now |
|---|---|---|
| Green for 36 s on a frozen node | Only a failed request marked the page, and a frozen node accepts connections and sends nothing. | A clock marks the page once an answer is 3 s late. A shorter timeout was the other option, and would have made a slow, large cluster show nothing at all. |
| Lines across time that was not sampled | Samples were joined whatever their distance, and a counter's rise over a gap was drawn as the present rate. | Gaps stay empty. The axis has times of day, since "now" is false on a stale page. |
| "At risk" with no queue beside a dead node | The page listed queues in the state `degraded`. One that is also pending, moving or blocked has that state instead. | It lists the queues of each of the first three dead nodes, whatever their state. |
| "Nothing would block it" while moves were paused | The preview did not know of the pause. The command line said the same. | The preview has `moves_paused`. |
| 419 of 1,000 messages | A peek ends at 4 MiB. | It says how many of how many it shows, and why. |
| Lists of users, policies and exchanges from when the page was opened | They never refreshed. | They refresh like the other pages. |
| A confirm latency of 0 ms | There had been no confirm. | It is a gap. |
| "Nothing would block it" under "It does not fit" | It went only by the list of blockers. | It needs all three. |
