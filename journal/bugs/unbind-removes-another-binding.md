# An unbind over HTTP can remove another binding

Status: fixed

## How it showed

An independent check of clients made two bindings whose arguments differed only in bytes that are not UTF-8. Both had one `properties_key`, and a delete of either removed the first.

## Cause

The key was a digest of the arguments as JSON, which loses such bytes, and types.

## Fix

Arguments that JSON does not give back exactly get the digest of their AMQP form, which AMQP 1.0's management already used. Other keys stay as they were, since programs store them.

## Test

`rabbit`: `TestBindingsThatJSONShowsAlikeHaveKeysOfTheirOwn`.

## Cost

None.
