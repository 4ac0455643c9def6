# A limit of `null` was imported as 0, and keys in other forms got a misleading error

Status: fixed

## How it showed

An independent check imported a template with `"max-connections": null`, after which nobody could connect. A key with a passphrase, a certificate in DER, a .pfx file and a chain in reverse order were refused without their cause.

## Cause

Limits were decoded into integers. The errors were those of the text decoder and of the TLS library.

## Fix

An item with such a limit is refused and listed. Each of those forms is named, with the command that converts it.

## Test

`rabbit`: `TestALimitOfNullIsNotTakenForZero`. `pemfile`: `TestOtherFormsOfKeysAndCertificatesAreNamed`.
