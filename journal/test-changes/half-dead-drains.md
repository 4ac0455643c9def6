# Tests that changed with drains beside a half-dead node

[Two independent readers](review-after-births.md) have checked these. No seed, workload or timing has changed, and no limit has been loosened.

| where | change | why |
|---|---|---|
| `TestAHalfDeadNodeStopsNoDrain` | A leaver may take 7 of its syncs to erase its files, and not 13 | It [no longer erases them twice](../what-the-system-knows.md#drains). |
| the same, with `-drain-sweep` | It also plays syncs of 2.2, 3 and 4.8 s | The sweep had nothing between 1.8 and 4 s. |
| the `machine` of `verdict_test.go` | It adds up the new signs | They are totals, as its others are. |
