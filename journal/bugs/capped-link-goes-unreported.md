# Status said `ok` beside a node whose link was capped

Status: fixed

## How it showed

A change to the measuring of round trips made one of eight seeds of `TestANodeWithABadLinkLosesItsLeadersAndIsReported` fail. Over 80 seeds, 20 failed without that change and 25 with it, so the test had passed by luck.
A node with 1 KiB/s knew that its link was slow, but status did not say so ten seconds later, and health was sometimes `ok`.

## Cause

The metadata's leader learned of it only from the node's report, which waited behind that link. It also forgot the report whenever the node was briefly taken for dead.

## Fix

Every frame says whether its sender is sick. If that has stood for 3 s and the node's disk does not explain it, status raises `links_slow` for that node.

## Test

The same test. None of 80 seeds now misses the warning. In one of them the queue's leadership had not returned to the node two minutes after its link was mended; that was not traced.

## Cost

A node whose disk fails, and whose reports are also held up for 3 s, is first blamed for its link.
