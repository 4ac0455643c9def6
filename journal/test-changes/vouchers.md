# Tests that changed when vouchers replaced hints

[Why they did](../logins-after-a-move.md). An independent reader has since [checked the tests of that time](review-after-shelves.md), and lists what was not read.

| test, in `amqp/auth` | change | why |
|---|---|---|
| `TestAFalseHintLetsNobodyInAndKeepsNobodyOut` | deleted | **Its promise is withdrawn.** Whoever has the cluster secret can now forge a voucher. `TestAForgedVoucherEndsWithItsKey` and `TestANodeBelievesItsOwnHashAndVouchesForItUnderANewKey` hold what is promised instead |
| `TestAFirstLoginAmongGuessesIsHashedFirstOnceAnotherNodeHasSeenIt` | now `...GetsInOnce...`; it is given a voucher and not a hint | the same crowd and the same limit |
| `TestAHintedLoginPassesTheGuessesThatWaitForAHash` | now `TestAVouchedLogin...`, likewise | the same crowd and the same limit |

In `amqp/routing`, the check that an emptied trie is pruned reads the new fields, and now also requires that no edge and no position is left.

## The simulator's `TestUsers`

It fails if a node that has the feed admits a revoked user at 31 looks in a row, which are 100 ms apart. Seed 32 failed: a node was paused for 3.5 s, its 35 looks piled up,
and it took them all in the instant that it resumed, before it had read any frame. Now a node has one look outstanding at most. A running node is looked at as often as before, and the limit is the same. Seed 32 is among the default ones.

Its check of vouchers now leaves out hidden nodes, which serve no clients and no longer copy any.

## When vouchers were taken back

The three tests in the table are again exactly those of v0.6.0. The tests of vouchers themselves went with [their code](../logins-after-a-move-vouchers.patch):
`vouchers_test.go` in `amqp/auth`, `voucherfile_test.go` in `server/node`, and the part of the simulator's `TestUsers` that spread and counted vouchers.
That part drew random numbers, so each seed of `TestUsers` now plays another storm. Its seeds and limits are the same.
