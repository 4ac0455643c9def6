# `migrate` said that only the target had a binding without a value

Status: fixed

## How it showed

An independent check of moves followed [the advice about `undefined`](import-widens-a-binding-on-undefined.md). The next run listed that very binding as one that the source might have deleted. No release has it.

## Cause

The two brokers export an argument without a value differently, and the note compared the texts.

## Fix

The target's bindings are compared as RabbitMQ would export them.

## Test

`migrate`: `TestABindingWithoutAValueIsNotOnlyAtTheTarget`.
