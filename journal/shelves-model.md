# Checking the rules of shelves

**Problem.** Shelves rest on one claim: seen from one queue, any run is a run of ordinary Raft in which some messages were lost. A prototype had five rules for that, and only storms had checked them.

**Decision.** The model runs a queue and up to two shelves as whole groups of `test/model/group`, with the product's own `member` and `rejoin`. While the queue is aboard on a node, the shelf's replica there
writes to the queue's history. Only the queue's invariants are checked, and that it can recover from every state once it has woken.

| option | verdict |
|---|---|
| A small model of its own, as convoys had | Not built. It would have had no rejoining, and that is where the gaps were. |
| Only the queue, with a flag for "aboard" | Not built. The rules then hold by construction, so no counter-example means anything. |
| Shelves that go on after the queue has left, in every scene | The states of the other seats swamp a search: 190,000 states for a counter-example that takes 43,000 without them, and two were not found within 20 s. Kept for the random walks, one scene, and the rules about naming seats. |

**Result.** 18 scenes with 2.2 million states in all, and 190,000 random walks with 9.7 million steps, break nothing. The five rules became 15 that can be taken out singly, and each has its counter-example.
Reading the rules against `rejoin` showed three gaps. The first two are now rules, with counter-examples:

- **Holders.** A queue wakes and moves away alone, and then its old nodes get old disks. A shelf that asks only its own placement's nodes elects a leader, and the seat comes back to life.
- **An unreadable shelf** took its seats along, with neither tombstones nor doubts under their IDs. An offer then made the same replica again, as sound, and it voted twice.
- **The configuration before the last** must be equal for all seats. The model cannot show this, since its shelves begin with the queue's own log.

**Wrong guesses.**

- That a copy must count as having voted for the leader when it boards. Its log has an entry of that term, so no rival in that term can get its vote.
- That a removed member's answer for other seats could do harm if it counted. 40,000 walks aimed at that found nothing. It counts as blank all the same, which rejoining already allows for.
- That random walks would find most counter-examples. They missed that of boarding with another log, which a search finds in nine steps.

**What the model does not show.** The counter-example for eras is a definition: a seat's state cannot change, so its machine misses the era's notice. Offsets of index and term, suspensions, testaments, filling and
what one seat's commit index means for another are not modelled.

## Two differences that had stayed in the code

A second reading found that two of the first reading's findings had not been mended. Each now has a test in `multiraft/shelf_test.go`, which failed before its fix.

- **An offer to merge committed an entry of the old shelf for all of its seats**, also those that it did not name. Such a seat may have woken elsewhere and lost that entry. Those seats now wake first.
- **A seat woke as sound although the disk had a doubt of its own against it.** Nothing then ended the doubt, so its node never counted as settled. It now begins as after a restart.
