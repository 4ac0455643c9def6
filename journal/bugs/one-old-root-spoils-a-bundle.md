# One old root in a system's bundle stopped a node's start.

Status: fixed

## How it showed

Found by an independent check against other systems' public bugs. Bundles from before 2023 have a root with a negative serial number.

## Cause

Any certificate that Go did not parse was taken for damage.

## Fix

[A whole one is left out, and trust settings are followed.](../keys-without-effect.md#bundles-of-authorities)

## Test

`pemfile`: `TestAWholeCertificateThatGoDoesNotParseSpoilsNoBundle` and `TestOpenSSLsTrustSettingsAreFollowed`.

## Cost

A server whose root was left out fails with "unknown authority", and the error does not name that block.
