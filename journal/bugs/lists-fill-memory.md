# A `management` user could take a node past its memory limit by listing its own queues

Status: fixed

## How it showed

A user filled the catalog with queues whose arguments were 100 KB of control characters, and asked three at a time for a sorted list or a page of 500. The node reached 1,098 MiB under a limit of 1 GiB,
and another vhost waited 9 to 30 s for a confirm. By reading, most requests under `/api/` also fetched every policy of every vhost, of which a `policymaker` can make as many as fit the catalog.

## Cause

The catalog was taken for the bound on a list that is held whole. But JSON takes up to six bytes for each byte of an argument, and several requests run at once.

## Fix

A sorted list may take a sixteenth of the memory limit as JSON, and a page a quarter of that. Beyond it the request is refused with `list-bytes`, and the unsorted list is still streamed.
Policies are fetched only to be shown, and in parts, as bindings are.

## Test

`TestAListThatWouldFillTheMemoryIsStreamedOrRefused` and `TestPoliciesAreFetchedInPartsAndOnlyToBeShown` in `internal/server/admin`.

## Cost

At 1 GiB a sorted list has room for about 50,000 ordinary queues, which is more than the catalog holds. The question for a part has new fields.
