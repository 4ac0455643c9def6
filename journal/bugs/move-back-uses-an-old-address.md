# `drover move-back` gave a letter the key and the expiration of an earlier death

Status: fixed

## How it showed

Found by an independent tester. An application sent a letter again with its headers, by another key and without an expiration, and it was rejected from the same queue.
`move-back` returned it with the old key and the old expiration, so it soon expired again.

## Cause

As in RabbitMQ 3, `x-death` keeps the first entry for each queue and reason, and only raises its count. `move-back` took that for the last death.

## Fix

If the last death had another exchange, key or expiration, the letter keeps those in a header that clients never see. `x-death` is unchanged, since retry libraries rely on it.

## Test

`broker`: `TestALetterIsMovedBackWithTheAddressOfItsLastDeath`.

An independent check took the fix out again, and the test failed.

## Cost

Such a letter is about 50 bytes larger, besides its exchange and key. A client that copies a letter elsewhere, as `drover migrate` does, does not carry that header.

## Attack

By an independent tester, at `57976e6`. A letter that had died under another exchange, key and expiration came back with the last ones three times running. The hidden header did not show in a delivery, a peek or an HTTP get, and five forged values of it caused no failure.
