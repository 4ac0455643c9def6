# The simulator took a right empty answer of a promoted queue for a wrong one

Status: fixed

## How it showed

In seed 127 of `Upgrade` at `cded33a4`, a get found a queue empty that had six ready messages by the simulator's count. Its leader had delivered them all.

## Cause

The simulator keeps its own state of each queue. It leaves out the entries that a lone copy applies without a sync, since a crash may take those back. Once the queue gained copies, that state went on without them.

## Fix

Before the next synced entry, the simulator takes over the state of the copy that applies it. With only this change, the seed has the same story up to the get, and then passes.

## Test

That seed, at that commit. Each later commit changes its course.

## Cost

None. The product is unchanged.
