# A wave of MQTT wills shut their subscribers' sessions for eleven minutes

Status: fixed

## How it showed

In an independent check, 2,000 devices lost their links while 2,000 sessions followed their presence. Commands to single sessions then got no PUBACK for 645 s.

## Cause

Each session remembered each will's ID for ten minutes, which spent the nodes' memory for IDs. A queue then held every message, also one without an ID.

## Fix

A message that adds no ID no longer waits for that memory. Once an eighth of it is in use, a leader marks the IDs of first copies of wills to be looked up and not remembered. At a half it does so for second copies too, which are rare, and are what stops a stalled sender's late copy.

One number for each sender would need no IDs at all, and was not built. A sender's wills do not reach a queue in order, since each waits by itself for room. So a greatest number would take an unsent will for a sent one, and lose it.
A fixed 128 IDs for each queue would leave a busy dashboard without the fence at all times.

## Test

`core`: `TestAWaveOfWillsHoldsUpNoMessage` and `TestAMessageWithoutAnIDDoesNotWaitForTheMemoryOfIDs`.

## Cost

Wills still take memory in their subscribers' queues, up to that eighth. Beyond it, a sender that fails in mid-send can give a session a will twice, the second time with DUP if it has QoS 1. It needs cluster version 7.
