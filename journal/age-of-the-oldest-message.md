# The age of the oldest message, and the count of blocked keys

## The problem

An independent check of the console saw "Oldest: 2 s" on a queue whose stuck key had waited for over four minutes. The queue had up to 64 marks, each with a position and a time.
It took its ready messages to be the latest that were published, and dropped the marks before those. Keys, retries, priorities, delays and late requeues all break that guess.

The same check saw "Blocked keys: 0" with 100 messages behind a held key. A queue looks at a key only when its message is next, and the next one was waiting for a worker.

## Options for the age

| option | cost | why not |
|---|---|---|
| Use the search of `drop-head`, which finds the least ordinal | up to 1,024 messages for each changed chunk of about 1,000 lines | It sorts the heap of returned messages, and the order of equals in that heap is replicated state, so a leader may not do it for a report. It has no answer while a page is being loaded. It cannot say which marks held messages still need. |
| Never drop a mark, and thin them in proportion to their age | nothing | 64 marks over one day are 20 to 35% apart, by arithmetic. Today's are 2 to 4%. |
| A time in each message | 8 bytes for each, in memory and in pages | The search is still needed. |
| **Each mark counts its ready and its held messages** | a binary search of at most 64 marks when a message changes state; 16 bytes for a mark | chosen |

The oldest message is then in the first mark that has a ready one, wherever it is stored. A mark without messages is dropped, even between two others, so a stuck message keeps its second while days of traffic pass it.
An idle queue does nothing, and has the marks that it had. The counts are in the snapshot, since pages cannot be counted again, and so they need cluster version 5.

Some messages leave without being seen: in a purge, or in a page that a salvage gives up. Those from before version 5 are counted by the old guess.
One rule serves all three: after each entry the counts are made to add up to the queue's own, and the difference goes to the oldest marks.
After a purge that is exact. After the others the age can be too low, until the messages from before have gone.

**A wrong guess:** I expected the age to be exact at once after a salvage. The property test showed three histories of 60 in which the oldest message had lost its count to a younger one that was given up.
It now requires the exact age again once those have gone.

On three nodes, with over 70,000 publishes, one stuck key and a kill of each node in turn, the age was off by 0.1, 0.1 and 0.7 s. v0.5.0's was too low by 9, 20 and 30 s, and falling further behind. That is one run of each.

## Options for blocked keys

An exact count needs the key of every message in the backlog. That is a map without bound, and a read of every page after each restart.
A look at the next thousand messages would be a walk in each report, and still a bound. To park messages behind a free head changes what every entry does, and spends memory when workers are merely slow.

So the figures say what they are. While a queue has ready messages that it has not set aside, they are called lower bounds, and the upper bound is given too. Both follow from figures that were already reported.
The manual now says to alert on the age, which is right whatever a message waits for.

## The other figures to alert on

`drover_cluster_queues_blocked` is counted before its list is cut, and is exact. The sums of messages have `drover_cluster_queues_uncounted` beside them.
`drover_queues_omitted` did not count the queues that a scrape left out for want of figures, and now does. The series of keys and retries were absent when they were zero, and now follow the queue's settings.
