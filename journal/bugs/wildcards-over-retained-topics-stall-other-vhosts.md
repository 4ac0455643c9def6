# A wildcard over many retained topics stalled other vhosts

Status: fixed

## How it showed

An independent check of Drover at its limits retained 100,000 messages, and had 14,400 devices subscribe to `depots/+/trucks/N/#`. Another vhost's declares waited up to 31 s, and after 90 s only 609 devices had their messages.

## Cause

The metadata's leader looked at every key after the filter's literal prefix. It did so on its loop, in the one line that has every vhost's lookups, and counted 4,096 keys as one lookup.

## Fix

A search skips all keys under a level that cannot match, so that filter takes about 150 steps. Searches run off the loop, on the immutable tree, and vhosts take turns of some milliseconds.
All 14,400 devices are now served, none is closed, and the other vhost waits 2.1 s with 12 nodes on three busy cores.

A filter such as `+/state` still takes a step or two for each value of its wildcard. That delays only its own vhost's searches. Each answer costs one more trip to a worker.

## Tests

`meta`: `TestAnEarlyWildcardDoesNotPassOverEveryKey` and `TestASearchByLevelsFindsWhatAPassOverAllKeysWould`. `controller`: `TestOneVHostsSearchesForRetainedMessagesHoldUpNoOtherQuestion`.
