# A session that had forgotten IDs dropped every further will with QoS 0

Status: fixed

## How it showed

An independent check lowered `message-deduplication-size` to 100 by a policy, and let 300 devices fail. Their subscriber got 100 wills. No release had this.

## Cause

A queue that has forgotten IDs within their window flags new messages with an ID. Every will has one, and MQTT never sends a flagged message with QoS 0.

## Fix

The rule leaves wills out, since their senders decide on the flag. A message from AMQP that has an ID is still flagged in such a session, and so is not sent with QoS 0. `drover drops` counts that.

## Tests

`broker.TestAQueueThatHasForgottenAnIDFlagsNoFirstWill`.
