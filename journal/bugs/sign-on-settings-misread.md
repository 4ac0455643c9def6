# The settings of single sign-on were misread, so that a check was dropped or a scope granted

Status: fixed

## How it showed

Independent checks of files and of outside services found three cases. A byte order mark hid the first line, and with it the check of the issuer: another issuer's token got 200.
Scopes behind a `#` that followed the `=` or the value directly were granted, so an intern added an administrator. An `include` line was skipped, with the limits in its file.

## Cause

`parseConf` skipped every line that it did not recognise as its own, and took whatever else a line had for the value.

## Fix

The file goes through [the one reader of text](../reading-users-files.md). Includes are followed, and one that matches no file is an error. A key that nearly names single sign-on counts as Drover's, and is refused.
So are a repeated key, a missing value, and a `#` that has no space before it and is not in quotes.
An independent check of this fix found that `include FILE# comment` was still skipped. Any line whose key has that word now counts as Drover's.

RabbitMQ ends the value at such a `#`. We did not follow it, because `read:*/events/orders.#` is a natural scope, which v0.4.0 read whole. Either reading would change somebody's rights in silence.

## Test

`oauth`: `TestNoSettingIsMisreadOrSkipped` and `TestCommentsMarksAndIncludesAreUnderstood`.

## Cost

A node refuses to start with a file that has one of those lines, and names it.
