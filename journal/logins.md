# Logins behind a load balancer

## The problem

After 20 failures an address got two attempts a second, right or wrong. Behind a load balancer all clients have one address. An independent check had thirty
replicas retry a stale password, and drained a node: 13 of 15 sound clients were still locked out after 60 s. Some were told 403, because the wait ran into the
handshake's deadline, and client libraries report any hang-up at that point as a wrong password.

`TestAStalePasswordBehindABalancerThroughADrain` reproduces it behind HAProxy 2.6. These are single runs on a shared machine:

| | slowest of 15 sound clients to return |
|---|---|
| `5234f1b` | 5.5 s; 10 took over 4 s |
| now: without the PROXY protocol; version 1; version 2 | 73 ms; 75 ms; 74 ms |

Those times are one bcrypt, on a node that has not seen the password.

## The options

Only the last was built.

- *The PROXY protocol alone.* Replicas on one machine, or behind NAT, still share an address.
- *Ration each pair of address and user.* The stale replicas and the sound ones are usually the same user.
- *Count only new wrong passwords.* That cures a stale password, but one guesser still locks its neighbours out of that user.
- *Make failures cheap, and ration nothing.* A node remembers each verdict under a keyed digest. Once it knows a user's right password, every other is wrong without a hash.

**The price is that guessing is no longer slow.** If a right password is always answered at once, a guesser can take silence for a no, so nothing can limit its rate
except the pace of handshakes that any address gets. RabbitMQ has no limit either. SECURITY.md no longer promises one.

That was wrong for attempts at one user, which are [now paced](bugs/passwords-guessed-quickly.md).

One case still waited: a user's first login on a node, while new wrong passwords for that user keep coming from the same address. [Other nodes now help](#a-crowd-at-one-address) with that.

Every refusal now takes a second. That replaces the decoy hash, which hid whether a user exists at the cost of a bcrypt for each made-up name. It also lets the node look at the user
again, so a password that was set a moment ago on another node is not refused. A flood of guesses can still show that a user exists who has not yet logged in on that node.

Two relatives turned up. An eviction hung up on clients in the middle of their login, which looked like a 403 as well. And to bcrypt `a\0a` is the same password as `a`, so the first
could have been remembered as the right one, and shut out the second.

A third was found by `drover-lab abuse` on a busy machine, when one of 1,000 consumers that connected at once was hung up on. We have no log of that run, but this gives the same error. A node of 1 GiB has 938 places for handshakes, and a newcomer
took the place of its origin's oldest, however young that was. A test with 400 clients and 266 places lost about 130, and `5234f1b` about 110. Now a crowd waits in a lobby, where a connection
has read nothing and costs little, and a handshake is safe from its own origin for a second.

The next full run then took a node to 1,040 MiB in `idle-sockets`, where `5234f1b` reached 804. The lobby was only the last straw: the node had 145,000 goroutines, because a connection that had lost
its place on the peer port went on waiting for its origin's pace. That wait now ends with the place, and the act peaks at 118 MiB.

## A crowd at one address

[The third attack](hostile-check.md#a-third-attack) had 2,500 clients guess over AMQP, and 1,500 over HTTP. A right login from their address took 1.8 s, and over HTTP most were hung up on.
The acts `guessing-crowd` and `hasty-guessers` play both at once, against the very user who then logs in. In the second, a guesser over AMQP takes 20 ms of silence for a refusal. Three things changed.

- A login that waits for its verdict holds little memory, so it gives up its place among the handshakes, or among the readers of HTTP headers.
- A crowd that retries has to wait somewhere. It waited for its origin's pace, ahead of the right passwords. Refusals now take longer as more of them wait, so it waits there.
  A handshake without TLS is cheap, and takes a quarter of what it did of the pace. **So one address can now guess 4,000 times a second, and not 1,000.**
- A node cannot tell a first login from the guesses without a hash, and a thousand hashes take a minute. A drain moves clients to just such nodes. So a node at which hashes pile up asks the others for
  the digest of the right login. The key of the digests could then no longer be the process's own, and they are salted with the stored hash instead. That key had been in the same memory as they, and so had protected little.

The first version believed the answer, and needed no hash at all. But then whoever had the cluster secret for a moment could have planted a password that no audit showed and that outlived
the secret, or shut out the right one. Now the answer only says which attempt to hash first. These are single runs at a load average of 60 to 80 on 32 cores:

| the slowest right login | `guessing-crowd` | `hasty-guessers` |
|---|---|---|
| the answer is believed | 123 ms | 697 ms |
| the answer is a hint | 272 ms | 772 ms |

What remains is that the holder of the secret can get digests that are quick to guess against. SECURITY.md says so. A digest cut to a few bits would give away less, but at 8 bits
16 of 4,000 guesses would still go first, which takes a second. We did not build that.

### Guessers that have hung up

`hasty-guessers` later failed on a busy machine, and in one of three runs on two processors. Nothing read the socket of a login that waited for its verdict, so a guesser that had hung up
kept its place for a second or more. At 4,000 guesses a second those filled the 1,704 places of a small node, and pushed out the right login, which was waiting for its hash.
The gateway now reads on during the wait, as the HTTP server does, and a hang-up ends it. We did not make refused logins lose their places first: a client that keeps
its sockets open can fill the places without giving any password.

## The PROXY protocol

`github.com/pires/go-proxyproto` parses it. Its own listener reads the header when the address is first asked for, and our servers ask in their accept loops, so one silent
connection would have held up all others. `net/proxy` reads each on a goroutine of its own. The header is required from a trusted address, since a client could otherwise send one through a
balancer that adds none. AMQP and HTTP have separate lists, because health checks often come without the header.

## The cluster secret

The peer port showed any stranger a certificate whose key was derived from the secret by HKDF, so guesses could be tested offline at the speed of a key generation.
Now the listener's certificate has a random key. It checks the dialer's first, and only then signs the TLS session with the derived key.

A dialer still shows its key to whoever answers at a node's address. A password-authenticated key exchange would close that too, but Go's own libraries have none, and we did not want to
write one. So the key is derived with Argon2id, which makes each guess cost 19 MiB and two passes.
