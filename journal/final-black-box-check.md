# The last black-box check

[test/blackbox](../test/blackbox/README.md) lists the promises and what judges each. It ran at the lowest priority on a
busy machine. Runs that were still going when a batch was stopped are not counted.

| commit | seeds | runs at a time | runs | failed | confirmed messages |
|---|---|---|---|---|---|
| 957fdb3 | from 50,000 | 16 | 49 | 2 | 1,160,403 |
| 9fa46d3 | from 51,000 | 16 | 105 | 1 | 2,434,098 |
| bc502b4 | from 52,000 | 16 | 40 | 7 | 1,063,080 |
| bc502b4 | from 53,000 | 8 | 62 | 0 | 1,489,689 |
| bc502b4 | 221 and 261, which once lost messages | 1 | 2 | 0 | 7,452 |

| seeds | what failed | why |
|---|---|---|
| 50036, 50056 (first 40059) | After `drover recover`, a node nacked its first publish to a queue that it had used before. | A bug, fixed in 9fa46d3. |
| 51063 | A queue seemed to have two voters after a drain. | The check asks nodes one by one, and balancing had begun. Each leader listed three or four. |
| 52020 | One message never arrived. | The check's own client deleted it unread ([test-changes.md](test-changes.md)). |
| 52008, 52014, 52015, 52028, and 52034 before it was stopped | Nacks in scenes without faults; flagged repeats (52014); copies moved (52015). | Probably starvation: the load average was 300 to 680 on 32 cores, and in each run untouched nodes were reported down. |
| 52029, 52036 | An HTTP request got no answer; a 541 during set-up. | The same. |

Those last failures are why the next batch ran 8 at a time, on new seeds. Their nacks came 7 to 17 s after the publish
in the cases that were read, and the documents name only 30 s. They may be publishes through an exchange whose lease
had ended; the record does not say.
