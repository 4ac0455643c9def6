# A claim or a user's name of `#` was a wildcard in a binding's key

Status: fixed

## How it showed

An independent check of outside services gave the scope `read:%2F/events/orders.{name}` to holders named `#` and `*`. Each bound with its own key, and read all ten messages for others. `{username}` in a local topic permission had the same fault.

## Cause

The name was escaped for the permission's own pattern. But the key that this allows is a pattern again, to the exchange, and AMQP has no way to escape that.

## Fix

A name that has such a word allows no binding's key. That holds for claims, `{username}` and `{vhost}`.

## Test

`oauth`: `TestAClaimIsNoTopicWildcard`. `broker`: `TestAUsersNameIsNoTopicWildcard`.

## Cost

Such a local user also loses the other keys of that one pattern.
