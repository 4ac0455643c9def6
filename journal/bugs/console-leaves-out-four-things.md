# The console leaves out bytes, a client's name, clients on a drained node, and the end of a purge

Status: fixed

## How it showed

An independent check of the console in a browser found these.

- "Busiest" by "Everything" left out a client that sent 96% of all bytes. Its dialog for closing a connection named only two addresses, while the rows changed their order.
- A node's tile said "drained" while clients were still connected to it.
- After a purge the dialog closed without a word, and the old count stayed for 3 s.
- A look at a queue with keys listed a key's later message before the one that waited for its retry.

## Cause

The measure counted only events. A drained node lets its clients go gradually. A queue's figures are reported every few seconds. A look listed first the messages that the queue had not reached, and those may have a key that is busy.

## Fix

4 KiB count as one event, in `drover top` too. That is a guess at equal cost, and was not measured. The dialog names the client, its user, its vhost and its node. The tile counts the clients that are left.
A purge says that it is done, and that the figures follow. With keys, a look lists what is set aside before what the queue has not reached.

## Limits

A node of v0.7.0 still chooses its 200 busiest with each byte as one event.

## Tests

`interop`: `TestTheConsoleLeavesOutNothingThatAnOperatorActsOn`, in Chromium. Its drained node is staged in the status. `TestTheConsoleInABrowser` has the purge.
