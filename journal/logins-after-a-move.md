# Logins after a drain, and after a blackout

**Today a node admits a password only by its own hash, as v0.6.0 did.** We built vouchers, which met the target for a drain, and [took them back](#why-we-took-vouchers-back).
[The patch](logins-after-a-move-vouchers.patch) has their code. The sections up to that one describe them as they were.

## The problem

A password is stored by bcrypt at cost 10, which takes 55 to 60 ms of a core. Each node ran it once for each user after each start.
So 400 devices with a user each were away for up to 24 s when their node was drained. The target has 4,000 on a node of 8 cores,
and wants them back within 1 s of a drain's close, and within 10 s of a blackout.

Three things may not get worse: what a stolen disk or backup gives away, the pace of guessing, and how soon a revocation acts.

## The roofline

4,000 hashes are 220 s of CPU. Hashes get half of the cores, so that is 55 s on 8 cores, or 28 s if they had all. **So a drain must do without hashes.**
It can, since some running node has checked each of those passwords already.

### A blackout cannot, unless a disk gives more away

Suppose that nothing survives but what the machines store, and that a node then accepts a right password for *t* of CPU.
A thief who has the same files runs the same code on each guess, and gives up on it after *t*. So a guess costs him *t* at most, whatever the construction.

10 s on all 8 cores allow 20 ms for each of 4,000 logins, with nothing left to start the queues. With half of the cores it is 10 ms, which is bcrypt at cost 7.
**So the 10 s cannot be had without making guesses against a stolen machine at least three times cheaper, and in practice six.**
The only way round is a secret that the node has and the thief has not. Drover cannot tell where its secret is kept. In the systemd unit it is on the system disk, which may be the data disk.

| after a blackout | 4,000 logins on 8 cores | a thief with one disk | with a backup | |
|---|---|---|---|---|
| bcrypt, once in the cluster for each user | 55 s | bcrypt | bcrypt | **the default** |
| all cores hash | 28 s | bcrypt | bcrypt | no: any guesser could then take all cores |
| a lower cost | 7 s at cost 7 | 8 times as fast | 8 times as fast | no |
| vouchers on disk, keyed by the cluster secret | no hash | bcrypt, **unless he has the secret too: then HMAC-SHA-256** | bcrypt | **`--store-logins`**, off by default |
| the same, with the key shared out among machines | no hash | bcrypt, but HMAC with two disks | bcrypt | no: a retired rack's disks leave together |
| the key encrypted under clients' passwords | a few hashes | HMAC for all, once he has one device | bcrypt | no |
| several hashes interleaved on one core | perhaps a third; not measured | bcrypt | bcrypt | no: it needs our own bcrypt |

A fleet has two other ways, which exist already. Certificates need no password. And a random password of 128 bits needs no slow hash, so its owner can give a SHA-256 `password_hash`.

## The design: vouchers

A *voucher* says that some node has found a password right. It is the first 16 bytes of

    HMAC-SHA-256(key, SHA-256(user, stored hash, password))

with each part preceded by its length. The key is HKDF-SHA-256 of the key that the peer links derive from the cluster secret by Argon2id.

- A node makes a voucher only when its own bcrypt has matched, or when the password is set through it.
- It sends new vouchers to the metadata leader's node, which passes them to all. So a login asks nobody, and waits for no dead node.
- Every 10 s, and when it starts, a node asks the metadata's voters how many they hold, and copies those of one that has more. A lost voucher costs one hash.
- A login is right if its voucher is in the set. The node computes that from the user's **present** stored hash, which has a random salt.
  So nothing is ever withdrawn: after a change of password or a deletion, no login leads to the old voucher. Revocations go by the feed as before.
- The set is in memory, and holds the latest 1,048,576. It has no names.

Options that lost, by reasoning:

| | why not |
|---|---|
| ask all nodes at the login, as the hints did | 47 questions for each batch of logins, just while a drain must not be felt; and nobody answers for a node that is dead or was restarted |
| the drained node hands over its own | the same for dead nodes, and it cannot know where its clients will go |
| three keepers for each user | a round trip in the login, and repair whenever nodes change, to save 16 bytes a user |
| put them in the metadata | that is on disk |
| believe, and check by bcrypt afterwards | the same 220 s of CPU, and the plain passwords wait in memory for it |

The hints of [logins](logins.md) are gone, since a voucher does all that they did.

## Threat model

| who has | before | now |
|---|---|---|
| a backup, or an export | bcrypt | the same: neither has vouchers. A copy of the data directory counts as a disk |
| a data disk, with or without the secret | bcrypt | the same by default |
| a data disk written with `--store-logins`, without the secret | | bcrypt for passwords. If he knows one password and its stored hash, he can test guesses of the **secret** at the cost of Argon2id, as whoever answers at a node's address already can |
| that disk and the secret | | **guesses at the speed of HMAC,** for users who have logged in. That is why it is off |
| write access to that file, without the secret | | nothing: he cannot make a voucher |
| a node's memory, or the secret and the peer port | guesses at the speed of SHA-256 for every user who had logged in at a running node, by asking those nodes | the same speed, for those whom any node has seen since the last blackout |
| the secret and the peer port, for a while | could change any user, which the audit list shows unless he speaks Raft | can also **forge a voucher,** and so log in with a password of his own, unaudited. With that one he can have the right password refused, if that has no voucher |
| a secret that was rotated away | nothing | nothing. See below |
| only the network | about 60 guesses a second for each user, origin and node | the same. A login passes the same line before its voucher counts. Bcrypt no longer adds to that for a user's first login at a node |

[An earlier design](logins.md#a-crowd-at-one-address) refused to believe other nodes, because a planted password would have outlived the secret. The key answers that.
A voucher counts only under a secret that the node accepts now. A reload forgets all that the node has concluded from vouchers.
And only a node's own bcrypt is ever vouched for under a new key, so a forged voucher is not carried over.
The price is that after a rotation, each user costs one more hash unless the node that first checked it is still running.

We meant to take this back, since v0.6.0 said that a false answer from another node "can neither let anybody in nor keep anybody out". On a second look we kept it.
The roofline above leaves no way to have a drained node's clients back in a second but to believe some node. And whoever has the secret could always speak Raft, and so change any user, unaudited.
So the sentence described the hints, and kept out nobody who was not out already. What is new is that the break-in takes less skill. To undo it, stop calling `Verifier.SetKeys`: 4,000 clients of a dead node then need about a minute.

To bcrypt, `a\0a` is the same password as `a`. So a password with a zero byte is refused.

## The independent check

It found no fault in the vouchers, and three beside them. Zero bytes let some wrong passwords in, which is fixed. [A thawed node](bugs/thawed-node-admits-a-revoked-user.md) and [a crash just after a deletion](bugs/deleted-user-returns-after-a-crash.md) are fixed too.
It did not run `--store-logins`, a rotation of the secret, backups, partitions or mixed versions.

## Figures

`drover-lab devices logins`, on a quiet 32-core machine, with four nodes that may each use 8 cores. The figure is how long the slowest client was away, in three runs. Other scenes ran beside it on other cores.
The host withheld 7, 56 and 2 s of CPU in the runs of v0.5.0, and 335, 281 and 0.5 s in those of this tree.

| | v0.5.0, 400 clients | this tree, 400 (the last two runs) | this tree, 4,000, with `--store-logins` |
|---|---|---|---|
| their node is drained, and closes them over 10 s | 0.11, 0.27, 0.09 s | 0.10, 0.11 s | 0.033, 0.010, 0.011 s |
| their node is killed, and all come at once | 5.6, 5.9, 5.2 s | 0.26, 0.05 s | **1.2,** 0.39, 0.36 s |
| every node is killed, and loses its marks | 7.8, 7.5, 7.4 s | 12.4, 7.6 s | 1.4, 0.79, 0.79 s |

The flag matters only to the last row. **Without it a blackout is no faster than before:** about 17 ms for each client, so over a minute for 4,000. That is extrapolated.
The drained clients of v0.5.0 were quick here, since 40 a second is within what four cores hash. With all four nodes on two cores, 400 had been away for up to 24 s, and now for under 0.1 s.

## Why we took vouchers back

v0.6.0 promised that a false answer from another node "can neither let anybody in nor keep anybody out". Vouchers broke both halves, and we deleted the test that said so.
Our argument was that whoever has the secret could speak Raft anyway. That is true, and it is no reason to withdraw a released promise for a target of speed.
A change through Raft also stays in the users' records, where an export shows it. A forged voucher left nothing to find.

So vouchers, their file and `--store-logins` are gone. No release had them. The hints of [logins](logins.md) are back, with v0.6.0's messages, so they also work beside a v0.6.0 node.
With vouchers a mixed cluster had neither. `TestForgedAnswersAtAnyMomentNeitherAdmitNorRefuse` joins the restored test, and both fail if a node takes an answer for a verdict.

### An untried idea: a voucher that nobody can forge

Let *S* be the slow hash of a password. Store only its salt and SHA-256(*S*). A guess against a stolen disk still costs one slow hash.
A node that has checked a password knows *S*. Its voucher is *S*, encrypted under a key that is derived from the password and the stored record.
Another node decrypts that with the password that a client presents, and admits the client if the digest of the result is the stored one.

To make a voucher that admits anybody, a forger needs *S*, and so the password. A false voucher decrypts to nothing, and the node then hashes as it does today. So both halves of the promise would hold.
Whoever has a voucher can test guesses quickly, as with today's hints. A node would still hash for a wrong password, unless it has checked the right one itself: whoever once knew *S* can encrypt it under any password.

It needs a new stored format, since a bcrypt string contains *S* itself. Stored bcrypt hashes could be converted without their passwords, but old backups and exports would still give *S* away. It does nothing for a blackout. We have not built it, and nobody has checked it.

## A drain without vouchers

A drained node closed its connections over 10 s, which is 400 a second for 4,000. A node of 8 cores hashes on four, and so admits 55 to 70 a second.
A client is back at once if the others together hash faster than the leavers close. When one rack of six is retired, five nodes stay for each that leaves, and they were just too slow.

So a node now takes 5 ms for each password that it remembers, and from 10 to 20 s in all. That starts only once its queues have gone, so the drain takes no longer. A cluster with under 2,000 users sees no change.

`drover-lab devices drain --nodes 6` has 4,000 clients spread over five nodes that have seen none of them. These are three runs each, in turn, on a quiet 32-core machine. The host withheld under 1 s of CPU from each.

| | over 10 s | over 20 s |
|---|---|---|
| the slowest client was away, s | 5.7, 5.0, 4.9 | **0.25, 0.24, 0.21** |
| the median client, s | 2.4, 2.3, 2.3 | 0.08, 0.08, 0.08 |
| the drain, s | 0.23, 0.25, 0.23 | 0.22, 0.23, 0.23 |
| the last client had moved after, s | 16.0, 15.3, 15.2 | 20.4, 20.5, 20.4 |

**The row holds if about four nodes stay for each that leaves.** We measured five, and four follows from the rates. With fewer it is missed, as when a whole zone of three is drained and not replaced.
A longer period would cover that. But for 30 s after a drain the metadata spares the auto-delete queues of clients that move, and a v0.6.0 leader does the same, so the closes must end well within that.

## What is missed now, and its roofline

In `drover-lab devices logins`, all 4,000 clients come to **one** node of 8 cores. These are three runs that ran side by side on one 32-core machine, on ten cores each. The host withheld 205 s of CPU, of 4,480.
A hash took about 73 ms there, so four cores admit 55 clients a second. That figure is from the second row, which does nothing but hash.

| | the slowest client, s | the median, s | the floor on 4 cores | on all 8 | target |
|---|---|---|---|---|---|
| their node is drained | 66.5, 66.7, 67.5 | 21 | 53: 73 s of hashes, less 20 s of closes | 17 | 1 |
| their node is killed; the next has seen a quarter of them | 55.6, 55.1, 55.3 | 18 | 55 | 27 | |
| every node loses power | 78.0, 77.9, 77.9 | 40 | 73 | 37 | 10 |

So the hashes are the whole cost, and no tuning is left. The drain's slowest client is above its floor, probably because the lab's clients give up after 10 s and lose their place in the line.
More nodes share the hashes of a drain or a kill: a killed node's 4,000 need about 1.6 s over 47 others, which is extrapolated. They do not help in a blackout, when every node has 4,000 of its own.
That row needs [a cheaper hash](#a-blackout-cannot-unless-a-disk-gives-more-away), and stays missed.
