# Tests that changed when vouchers replaced hints

[Why they did](../logins-after-a-move.md). No second reader has checked these yet.

| test, in `amqp/auth` | change | why |
|---|---|---|
| `TestAFalseHintLetsNobodyInAndKeepsNobodyOut` | deleted | **Its promise is withdrawn.** Whoever has the cluster secret can now forge a voucher. `TestAForgedVoucherEndsWithItsKey` and `TestANodeBelievesItsOwnHashAndVouchesForItUnderANewKey` hold what is promised instead |
| `TestAFirstLoginAmongGuessesIsHashedFirstOnceAnotherNodeHasSeenIt` | now `...GetsInOnce...`; it is given a voucher and not a hint | the same crowd and the same limit |
| `TestAHintedLoginPassesTheGuessesThatWaitForAHash` | now `TestAVouchedLogin...`, likewise | the same crowd and the same limit |

In `amqp/routing`, the check that an emptied trie is pruned reads the new fields, and now also requires that no edge and no position is left.
