# A publish over HTTP without `payload` stores an empty message

Status: fixed

## How it showed

An independent check left the field out, and got `routed` and an empty message.

## Cause

A missing text was read as an empty one.

## Fix

The request gets 400. An empty message needs `"payload": ""`.

## Test

`interop`: the refusals in `exact_test.go`.
