# An abandoned grant undid a later revocation that had been answered

Status: fixed

## How it showed

An independent check of the operator's tools sent `permission set` to a node that was cut off or paused, ended it after 3 s, and deleted the permission through another node. After the heal, 4 of 4 users had their permissions again.

## Cause

A command is [sent only while its client waits](../fencing-commands.md), but the node did not know that this one had gone. Go's HTTP server looks for a hang-up only once the body has been read, and on another goroutine.
These requests wait for the metadata before they read their body, and after a pause any request can overtake that goroutine.

## Fix

`web.Wanted` asks the kernel whether the client has closed its connection. Only Linux tells; elsewhere the server's own watch is all there is.

## Test

`web`: `TestARequestIsNotWantedOnceItsClientHasClosedTheConnection`.

## Cost

Three system calls for each step of a request.
