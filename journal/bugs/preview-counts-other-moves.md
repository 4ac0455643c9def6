# A drain's preview counted the moves of another drain

Status: fixed

## How it showed

An independent review previewed one node's drain while another's was under way. It said that more copies would move than the node had.

## Cause

The preview counted every copy that had yet to arrive anywhere.

## Fix

A move that is under way counts only as far as it replaces one of the selected nodes.

## Test

`controller`: `TestAPreviewLeavesOutTheMovesOfAnotherDrain`.

## Cost

The estimate of time leaves out the other moves too.
