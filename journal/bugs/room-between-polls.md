# Publishes that were held for disk space could miss room that came and went.

Status: fixed

## How it showed

Seed 17 of `TestOrderUnderFaultsAsRoomComesAndGoes` failed after a change that only moved its timing. The disks had room half of the time, and a publish waited for over 5 s.

## Cause

Only the gateway's polls, 500 ms apart, ended a hold. Eight in a row met a full disk.

## Fix

While a gateway waits, its leader looks for room every 100 ms, and says so unasked.

## Test

`queuehost`: `TestHeldPublishesUseRoomThatComesBetweenTwoPolls`.

## Cost

A timer for each queue that holds publishes, and no message.
