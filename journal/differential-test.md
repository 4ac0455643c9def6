# A differential test against RabbitMQ 4.2.5

## The problem

An independent check had found three ways in which an application that works on RabbitMQ silently behaved otherwise here: an untyped queue took the wrong policy, a classic queue
added `x-delivery-count`, and a single active consumer ignored priorities. Each was found by luck, with a real application. Our own tests could not find such things, because they hold what we believed RabbitMQ does.

## Design

[interop/differential](../interop/differential/doc.go) plays one seeded script on both brokers, step by step.

| question | chosen | other options |
|---|---|---|
| The client | A bare one on our own codec. It reads only while it waits for an answer, so the order of frames is exact. | amqp091-go hands deliveries to goroutines, and cannot send the priority 0 or tell an absent property from an empty one. |
| The script | Written blind, before it is played. An ack names "the n-th unsettled delivery", so every part of a script is a script, and shrinking is plain deletion. | A generator that follows a model would waste fewer steps, but the model would be a third broker, with our beliefs in it. |
| When a step is over | When a round trip on every channel, and a count of every queue, show nothing new for 15 ms. While the brokers differ, it waits 1.5 s more. A script that differs is played again with 150 ms, and that decides. | RabbitMQ has no harmless command that passes through a quorum queue's log, so there is no true barrier. |
| Time | A TTL is zero, 77 ms or ten minutes. A script with the short one waits it out in every step. | Counting a queue is a use of it, so `x-expires` has a written script with waits. |
| Races | Each theme avoids them by its shape: fan-out only to queues that keep everything, and one source of dead letters for each queue. | Comparing sets would have hidden the one bug of order that it found. |

A deliberate difference is set aside in the narrowest way that works: blur a field, imitate RabbitMQ's refusal, leave out the step, or as a last resort end the script.
The test prints how often each was used, and a unit test requires a row in docs/compatibility.md for each.

## What it found

| difference | outcome |
|---|---|
| A closing channel gave back each consumer's messages by a command of its own, and the queue delivered after each. With two consumers, a successor got 1, 3, 2, 4. | Mended: what the client has seen goes back in one command. Two channels of one connection still go back in turn, as in RabbitMQ. |
| RabbitMQ skips a whole policy for a queue whose type lacks one of its keys. So `{"max-length": 1, "delivery-limit": 3}` drops messages of a classic queue only here. A written script showed it. | Mended for imports, which now narrow `apply-to`. See below. |
| A bad `x-match` was refused on exchanges that never read it. | Mended, by deleting the check. The metadata already had the right one. |
| About thirty smaller ones | Deliberate, and in docs/compatibility.md. In most, Drover accepts more or keeps more. |

**Why a policy that is set by hand still applies.** The released documents say that Drover applies such a policy. A user who relies on that has, say, `delivery-limit` beside `dead-letter-exchange` for classic queues.
To skip the policy would take the dead-letter exchange from those queues, and drop their rejected messages. Either rule loses messages for somebody. An import knows that a policy was written for RabbitMQ, so it is the one place that can choose.

The most noticeable difference that stays is the order of repeats. A quorum queue of RabbitMQ's repeats messages in the order in which they came back. Drover's promise of order needs them in their places.

## Wrong guesses

- I expected dead-letter headers and loops to give the most differences. They gave two small ones. Most came from RabbitMQ's two types disagreeing with each other, where Drover can follow only one.
- I took RabbitMQ for deterministic once it is quiet. After a `basic.recover` with a backlog, its classic queue sometimes delivers a new message before the repeats. So it does after a requeue under a global prefetch. Such seeds differ in some plays and not in others.
- The first generator gave most consumers the same priority. Whose turn comes next is nobody's promise, and those scripts ended early. Now three scripts in four rank their consumers.

## How it converged

Each row is a run of fresh seeds, after the differences of the row before had been mended or listed. Three cores play 400 seeds, about 20,000 steps, in three minutes.

| seeds | unexplained |
|---|---|
| 240 | 12 |
| 300 | 12 |
| 400 | 4 |
| 400 | 1 |
| 400 | 4 |
| 400 | 3 |

The last twelve were RabbitMQ's own races and corner cases, or known differences in a new guise. In none did Drover lose a message that no limit had asked it to drop.

A last run of 250 seeds showed three more. The list does not know the first two yet, so those seeds fail:

- 6032: a delivery that a global prefetch had held was given back, and came flagged after a later one. docs/compatibility.md says so under "Prefetch".
- 6118: Drover expires the first message of each priority, and RabbitMQ only the first of the queue. It says so under "Priorities".
- 6005: a policy with a length limit, and dead letters that return to the same queue, left two ready messages here and three in RabbitMQ. It is explained below.

Later, the seeds 9000 to 9199 showed five more, and each was shrunk. None is a loss, and we added no rule for them, since a rule can excuse a bug too.

| seed | difference |
|---|---|
| 9070 | That of 6118. The message had run out of its own TTL. |
| 9022 | An auto-delete queue took back a message before it ended. Its dead letter then pushed an older one out of a queue with `x-max-length` 2. |
| 9027, 9104, 9182 | A connection with two channels closed. RabbitMQ gave one's message to the other first (9182), or counted one attempt more, presumably for that reason. |

### Seed 6005 is no loss

A closing channel gave back six messages, of which the fourth had the expiration 0. A policy then set `max-length` 3. A second queue on the dead-letter exchange showed what died:

| | dropped for the limit | expired | left |
|---|---|---|---|
| Drover | the first three | the fourth, which had come to the head | the last two |
| RabbitMQ | the third, second and fourth, in the order in which they had come back | none | the first and the last two |

Without the expiration both keep three. So Drover drops only a message whose time has run out, and the cause is the known order of repeats. That the letters return to their own queue was a wrong lead: both brokers drop such a loop.
The same cause can work the other way: after a close, RabbitMQ expired a message that Drover kept behind an older one.

## Whether a race of RabbitMQ's can fail the default seeds

An independent check played the seeds 0 to 59 three times, and ten times more the 25 of them that have a `basic.recover` or a global prefetch, on three cores of an overloaded machine.
No play differed, not even at the brisk pace. A failure needs a difference at both paces, and the two known races have rules.

## Limits

The scripts have no faults, no concurrent steps and one RabbitMQ node. They leave out permissions, consumer timeouts, priorities on quorum queues, and the exchanges that choose one queue.
A rule that ends a script can also excuse a new bug that looks like its own difference.
