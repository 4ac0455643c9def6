# In a vhost that small messages have filled to its `max-stored-bytes`, those that must die twice stop until the limit is raised

Status: open

## How it showed

In a test, 3,000 empty messages fitted a limit of 100,000 bytes, and had to pass through two delay queues. They had not all arrived after an hour, although a consumer waited. None is lost, and the warning `vhost_full` shows.
By reading, a retry queue meets the same if its consumers reject a backlog that fills the vhost, of messages with bodies under about 500 bytes.

## Cause

Each death adds a record to a message, and [letters wait](bug-letters-fill-the-disks.md) before they would take the vhost past twice its limit. First deaths can use all of that room.
Every message is then a letter that waits for more, so nothing can be consumed.

## Fix

None yet. An operator ends it by raising the limit. These were worked out on paper only:

- More room for later deaths does not help a retry queue, where those wait in line behind first ones.
- To let a few letters through regardless ends the stall, but lets any user fill the disks again, only more slowly.
- What is left to try is to count about 512 bytes for each message in a queue that has a dead-letter exchange, when publishers are held to the limit. The room for its deaths is then there.

## Test

`broker`: `TestSmallMessagesGetThroughTwoDelaysInAVHostThatTheyFill`, which is expected to fail.

## Cost

None.
