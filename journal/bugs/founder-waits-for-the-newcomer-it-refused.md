# A lone founder that had refused a newcomer waited for good after a reboot with that node in its `--join`

Status: fixed

## How it showed

It was a known issue. A cluster of one refuses a second node until its `--join` names another. An operator who followed that advice with a reboot, or by replacing a pod, got a founder that served nothing until `proceed-without` or a third node.

## Cause

A rebooted founder may be on an old disk, and a node that has never joined may be a member whose disk is lost or unmounted. No *disk* tells those apart.

## Fix

The newcomer's memory does. If it has run ever since the founder refused it, it has lost nothing, and it knows that the cluster had one node then. It says so if it has heard no run of the founder since but the present one.
A founder now takes its second node only after a round trip with it, so it cannot have grown on that node's account unheard.

A newcomer that has itself restarted, or that was never refused, still shows nothing, and the founder waits as before.

## Test

`core`: `TestARebootedFounderGoesOnWithTheNewcomerThatItHadTurnedAway` and `TestANewcomerThatWasTurnedAwaySpeaksOnlyForTheFoundersNextRun`. The model has no `--join`, so this rule is not in it.

## Cost

Two optional fields.
