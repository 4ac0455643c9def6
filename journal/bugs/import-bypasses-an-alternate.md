# An import confirmed and dropped messages that an alternate exchange kept both before and after it

Status: fixed

## How it showed

Found by an independent check of [the hold](../import-hold.md), on a real node, with nothing failing. The exchange `front` had an alternate. A file bound it to `inner`, and gave `inner`
an alternate by a policy. One publisher sent to `front` during the import. It lost 299 of 646 confirmed messages where `inner` was new, and 550 of 746 where it existed.

## Cause

Bindings take effect at once, and the file's policies only at the commit. A binding that matches keeps a message from the alternate of `front`, and `inner` had none yet.
The first release set such a policy before the bindings. Its test of that order was replaced by a rig that judges settings, and follows no message.

## Options

| option | verdict |
|---|---|
| Nack every publish that passes an exchange which the import has not opened | A hold can last as long as a queue is down. Publishers that retry would fill the queues with copies. It misses an `inner` that existed |
| Give a new exchange its staged alternate from the start, as a new queue has its policies | It misses an `inner` that existed, and an alternate that is made later |
| Nack a publish that reaches no queue, if it has passed such an exchange, or if a binding has kept it from an alternate in a held vhost | **Chosen.** It is the rule for dead letters. Such a message is stored nowhere, so a retry makes no copy |

## Test

`broker`: `TestANewBindingKeepsNoMessageFromAnAlternateUntilItIsOpened`. `interop`: `TestAnImportConfirmsNothingThatBothAlternatesWouldHaveKept`, which is the scene above.

## Cost

During any hold, such a message is nacked even if it would have been unroutable anyway. A message that also reached a queue by another way was still confirmed, and neither alternate got its copy.
[Staged bindings](import-binds-before-it-raises-a-limit.md) have since closed that gap, and replaced the rule about alternates.
