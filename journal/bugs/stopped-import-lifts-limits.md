# An import that stopped left queues without any limit while health was `ok`, and a second file opened its partly bound exchange

Status: fixed

## How it showed

Found by an independent check, on real nodes.

- A policy capped 20 queues at 10 messages, and two nodes of five were down. A file raised the cap to 20. The import stopped, and with all nodes back a healthy queue took 500 messages of 500. Health was `ok`.
- The node that imported an exchange with 40,000 bindings was killed. Another file declared that exchange. A publish for a missing binding was then confirmed and dropped.

## Cause

An import set each changed policy without its limits first, and only its own client could put them back. Any import's declaration finished an exchange, since nothing recorded whose it was.

## Fix

[One hold on the vhost](../import-hold.md). No limit is ever lifted, the controller finishes a committed import by itself, and only the file that holds the vhost can finish its exchanges. `import_unfinished` now makes health `degraded`.

## Test

`imports`: `TestNoMomentOfAnImportDropsWhatBothEndsKeep` ("a limit that is raised") and `TestOnlyItsOwnFileOpensAnExchangeThatIsPartlyBound`. `core`: `TestAHoldWaitsForAQueueThatIsDownAndThenEndsByItself`.
On real nodes the first scene now ends with a cap of 20 and no repeat, and in the second the publish is refused.

## Cost

See [the decision](../import-hold.md#what-it-costs).
