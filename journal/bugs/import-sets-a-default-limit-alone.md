# An import could set a vhost's default delivery limit without the policy that keeps what it sheds

Status: fixed

## How it showed

Found by an independent check of [the hold](../import-hold.md), by reading, and shown on the real metadata. Every export of RabbitMQ 4 implies a limit of 20 deliveries, and its dead-letter exchange
often comes from a policy. In three cases a queue had the limit alone, and so would drop a message that both the old and the new state keep:

- The import stopped, and an operator released the vhost. The staged policies were discarded, and the limit stayed.
- A client declared a queue during the hold.
- The policy was refused or left out.

## Cause

The defaults travelled in the vhost's label, which is stored at once. The hold only kept them from the queues that existed.

## Fix

The commit carries the defaults of the vhosts that it holds. Staging them beside the policies would have added state to the snapshot, and was not built.
A new or lower delivery limit is left out, and listed, if a policy of that vhost that keeps messages is.

## Test

`imports`: `TestADefaultDeliveryLimitComesWithThePoliciesOfItsFile` and `TestADefaultDeliveryLimitIsLeftOutWithThePolicyThatKeepsItsMessages`.

## Cost

A queue that the import makes has the vhost's old defaults until the commit. The import's notes still name a limit that its list of skipped items takes back.
