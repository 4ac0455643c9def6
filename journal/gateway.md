# The AMQP server: what a message and a connection cost

A node has one event loop, up to 10,000 clients, and should pass 500,000 messages a second. So the
server must be cheap when busy, cheap when idle, and must keep its work off the loop.

The figures below are from a shared 32-core virtual machine with other work on it, three runs each,
against a fake broker. An operation is one 1 KiB message published, confirmed and delivered over
loopback, and CPU time includes the test client's.

    go test ./internal/frontend/gateway -run '^$' -bench Relay -cpu 4 -count 3
    go test ./internal/frontend/gateway -run '^$' -bench Idle -benchtime 5000x

| | measured |
|---|---|
| 1,000 messages in flight | 2.1 µs, 3.8 µs of CPU, 1 allocation (the message itself) |
| one message in flight | 19-28 µs of CPU, 7 allocations |
| an idle connection with one channel | 15 kB of heap and stacks, the test client's 4 KiB buffer included |

A lone message costs about six times one in a batch. At 6 messages a second per connection, which is
the customer's average, the second row is the one that counts.

## The loop neither parses nor encodes

The reader builds each message in the allocation that the queue will store. The loop hands the writer
a list of what to send, not bytes, because encoding there would copy every body, 16 MiB ones too,
while all queues wait. We reasoned this and did not measure the other way.

## Buffers

A goroutine blocked in a read holds its buffer, and 10,000 buffers of one full frame are 1.3 GB.

| with 1,000 in flight | µs of CPU a message |
|---|---|
| a 4 KiB read buffer, unless one frame needs more | 5.5-7.7 |
| also borrow 128 KiB whenever a read fills the small one | 4.7-5.3 |
| and create write buffers at full size (256 KiB writes) | 3.9-4.4 |
| the same with 128 KiB writes (kept) | 3.8 |

Two wrong guesses. We thought that pooled write buffers could start empty and grow once; but the collector
empties pools, and regrowing them was 31% of all bytes allocated. (The benchmark's small heap makes
that worse than it will be in a node.) And the first version gave a large read buffer back only after half a
second of silence, so a client with one burst and then 5 messages a second would have kept it for ever.
Now four small reads in a row give it back too.

## A multiple ack must not span a nack

Confirms leave out of order, so that a stalled queue holds up no other, and are merged with `multiple` where
nothing before them is open. The protocol lets a multiple ack cover a tag that was nacked earlier.
But amqp091-go (v1.17.0, `confirms.Multiple`) then forgets the nack: after "nack 2" and "ack 3, multiple",
with 1 still open, `NotifyPublish` reports **2 as confirmed**. That would be a false confirm with a
correct server. We end each run at a change of verdict. `TestClientNeverTakesANackForAnAck` fails with the
simpler rule, which we tried.

When a publish closes its channel (404, 403), its nack is left out, so that a client which waits for the
confirm gets the reason instead.

## Back-pressure is one number

All that a client makes the node hold is charged to one budget: publishes until they are answered,
methods that wait, replies and returns until they are written. Over 64 MiB, the reader stops. When the node as a whole is
over 512 MiB, only connections that hold more than 64 KiB stop, so the ones that caused it wait.

- Deliveries are not charged. A single-threaded client that is stuck writing acks while we are stuck writing
  deliveries would never come free. Queues bound deliveries by waiting to hear that they were written.
- RabbitMQ stops reading from a blocked publisher, and so also stops its acks. We read up to 1 MiB past held
  publishes, and let acks overtake them (not in a transaction). A client that publishes more than that while
  blocked does stop its own acks.
- The heartbeat deadline runs only during a read, so a client is never dropped because we stopped reading.
- Not in the node's budget: messages that are still arriving. Those are bounded per connection (four of the
  largest size), and beyond 256 KiB memory is allocated only as bytes come.

## Closing

- A client can answer a delivery before the writer has told the loop that it was written. A no-ack get and an
  immediate close would then return the message to its queue. So a clean close first waits for the writer.
- An eviction holds new publishes back, waits for the answers to the earlier ones, and then closes. Unless
  that wait runs out (10 s), each publish was either answered or never reached a queue, so a client that
  sends the rest again makes no duplicate.
- A node that takes no clients hangs up before the handshake, like a port that is closed. A close in the
  middle of one can look like a wrong password or vhost, which an application may treat as final.

## The codec

Each method is a struct and one line that lists its fields, which serves both directions. That is slow and
allocates, which does not matter for a declare; publish, deliver and the acks are written by hand, and a test holds
them to the same bytes. A publisher's properties are checked without being decoded, since one malformed
header would break every consumer that it was redelivered to.

The whole-connection fuzzer first managed 15 inputs in 15 seconds. Its coverage depends on scheduling, and it
spent the time minimising. With `-fuzzminimizetime 0` it runs about 2,000 a second.
