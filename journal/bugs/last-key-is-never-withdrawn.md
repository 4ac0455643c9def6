# Withdrawing a provider's last signing key revoked nothing

Status: fixed

## How it showed

An independent check of outside services emptied the provider's key set, as the runbook says to do after a leak. Six fetches later, a new administrator's token with that key got 200.

## Cause

`Provider.fetch` took a set without a usable key for a failed fetch, and kept the old keys. A test required that.

## Fix

Every answer that has a list of keys replaces the old ones. An answer without one, such as a proxy's error in JSON, is still a failed fetch.

## Test

`oauth`: `TestWithdrawingTheLastKeyRevokesItsTokens`.

## Cost

A provider that serves an empty list by mistake now closes every token's connections.
