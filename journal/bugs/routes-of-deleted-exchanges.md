# Any user could take every node past its memory limit with the routes of deleted exchanges

Status: fixed

## How it showed

A client filled a topic exchange with bindings, used it at each node, deleted it 5.5 s later, and started again. After eight exchanges the nodes held 1,166 to 1,356 MiB under a limit of 1 GiB.

## Cause

A node keeps an unused exchange's bindings for a minute, but was told of changes only while its lease of 5 s lasted. The catalog had given that memory to the next exchange by then.

## Fix

The metadata leader tells a node of changes for as long as it may keep the bindings. It still waits only for those whose leases are valid.

## Test

`TestANodeDoesNotKeepTheRoutesOfWhatWasDeletedAfterItsLease` in `internal/control/controller`.

## Cost

A change of bindings goes to the nodes that used the exchange in the last minute, and not in the last 5 s.

## Attack

An independent check reran the scenes that first showed this, on real processes, and they passed. It tried no variant.
