# The API accepted keys that had no effect, such as `tracing`.

Status: fixed

## How it showed

Found by an independent trial of an operator's work. It got 201.

## Cause

Requests were decoded leniently, and nothing looked at what was left.

## Fix

[Each such key is refused, or named in a header.](../keys-without-effect.md#keys-of-a-request)

## Test

`admin`: `TestNoRouteTakesAnUnknownKeyInSilence`. `rabbit`: `TestAKeyWithoutEffectIsRefusedOrNamed` and `TestAnObjectThatWasReadCanBeSentBack`.

## Cost

A request's body is parsed once more.
