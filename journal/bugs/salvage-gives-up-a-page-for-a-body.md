# One flipped bit in a message's body made `salvage` give up a whole page.

Status: fixed

## How it showed

Found by the check of the promises, which an independent tester ran and traced. The same bit of one of a page's first messages was flipped on every copy.
`salvage` gave up 375 messages on one line that named none, where the runbook promises only those that touch the block. `drover inspect` passed over such a page too.

## Cause

The first bodies share a block, and so a checksum, with the page's head. Nothing could tell that the head was intact.

## Fix

A head ends with a checksum of its own, which covers the group too. `salvage` asks each copy for what is left of the damaged blocks, and uses a head that passes.
It gives up the messages that touch those blocks, and writes the head back. `inspect` uses such a head as well.

Padding each head to a whole block was tried first. It costs too much for small pages, and the head of a loaded page is then freed, so that its messages cannot be found without the log.

## Test

`TestDamageBesideTheHeadOfAPageCostsOnlyItsBlock`, in `core` (one copy and three) and in `salvage`.

## Cost

4 bytes for each page. It is part of the log's format 10 and the handshake's 15.

## Attack

By an independent tester, at `f25eda3`. Holds. In 22 queues with heads of one block and of two, every copy was damaged in a body, a block's checksum, a head, a head's checksum, two neighbouring pages or nearly every page, or had zeros or another queue's block written over it. No damaged body was delivered or written out by `inspect`, and the order was kept. A flip beside a head cost 7 to 39 messages, each on its own line. A head that was intact on one copy of three was used. A head that was damaged everywhere, or was another queue's, cost its page. Damage to the checksum of a block that held only a head cost nothing.
