# The parts of a queue and of a channel

A review of v0.5.0 found that `queue.Queue` and `broker.Channel` were each one struct spread over dozens of files, so any method could
change any field, and that the queue asserted almost nothing. Both are now split. Behaviour is meant to be the same, but for the digests below.

| | before | after |
|---|---|---|
| methods of `queue.Queue`, with those that it embeds | 323 | 109 |
| methods of `broker.Channel` | 167 | 105 |
| lines in `frontend/broker` | 10,898 | 6,508 |
| the same, with the seven packages that left it | 10,898 | 11,803 |
| lines in `queue` | 10,738 | 11,497 |
| interfaces of a channel's sink | 12 | 1 |
| places that assert something, in both | 1 | 24, and an audit after each entry |
| allocations for 100 messages in `BenchmarkAMessagesLife` | 6 | 6 |

**The code grew, by about 1,700 lines, and by 175 more for the digests.** The aim was that it should shrink. A seam costs an interface or a parameter
and a comment, the audit is new, and there was less that was dead or said twice than we had hoped.

## What was decided

**A part of the queue does not know the queue.** It owns its fields, and gets the time, the settings and the version's rules as an `*env` in each call. To let a message die it is given a function.
A pointer back would have cost each idle queue a word for each part, and would have let any part reach all the others again. `parts_test.go` checks that no part names `Queue`, and bounds a queue's size and pointers.
Embedding the parts was rejected, since it keeps every method on `Queue` and hides who owns a field.

**Assertions come in two kinds.** `invariant.Broken` is for a state that a part's own callers have ruled out, and costs a comparison. The audit recounts a queue after each entry, and runs only where `invariant.Audits` is set: in tests and the simulator.
Neither judges a command, so a bad one is refused or ignored as before.

**The leader makes the digests, not the gateway.** Each copy used to read a message's headers for its ID, its key and sometimes its expiration, so a fix to that parser would have made copies of two releases differ.
A gateway does not know under which settings its command will apply, so it would have to hash every header that might be a key, of every publish. The leader knows, and adds nothing for a queue that uses neither feature.
Digests name the revision of the settings that they are for. If a gap in a salvaged log has taken that revision, the copy reads the headers itself, as it does for all entries from before version 6.
They count towards the size of a keyed queue's small entries.

**One router owns the brake, the lease and the deadline of a routing.** Its four users still have loops of their own, since they differ in what they do between two messages.

## How it was checked

- `golden_test.go` plays generated streams of entries under versions 2 to 5, and hashes every snapshot and answer. It reaches 92% of the package's statements. 3,000 streams had equal hashes before and after, and 300 are kept as a test.
  They caught two wrong guesses: that the option `wasHeld` needs version 4, and what a sealed queue says of its keys.
- 66 seeds of 9 storms gave equal traces before and after the queue's split, and 68 of 16 storms for the channel's, up to a last edit that removed an allocation.
- `saturate-1-queue`, three runs of 5 s on three cores of a busy machine: CPU a message was 18.4, 18.4 and 27.8 µs before the queue's split and 19.5, 23.0 and 24.9 after;
  19.8, 21.0 and 22.0 before the channel's and 20.1, 20.5 and 27.2 after. Allocations stayed at 1.4 a message. That noise would hide a loss of a fifth, and the rate has not been compared on a quiet machine.

The split showed one bug. `KeepHeld` wrote its mark into memory that a snapshot in progress shared, so the snapshot could have the mark an entry early.

## What is left

- `channelClient`, by which the new packages call a channel, only points back at it.
- `Channel`'s exported methods are one set. The package's comment says which of them a front end needs.
- The session package still has its own meanings of *held* and *doubt*.
- `test/layout` refuses an assignment or a bare call in the header of an `if` in these packages, but cannot tell whether a call in the condition has an effect. Some remain.
