# A publish over HTTP passed the limit on size and the memory alarm

Status: fixed

## How it showed

An independent review stored 900,000 bytes over HTTP under a `--max-message-size` of 64 KiB. With the memory alarm on, AMQP publishers were blocked, and HTTP took 10 of 10 messages.
In a vhost at its `max-stored-bytes`, an HTTP publish timed out, and its 503 blamed a missing majority.

## Cause

The gateway owned both limits, and the HTTP API reaches the broker without it. The API also ignored why a publish was held.

## Fix

`broker.Intake` holds the limit and the alarm, for the gateway and the API alike. An HTTP client cannot be blocked, so it gets a 503 at once, which gives the reason and says that nothing was published.
That includes a full vhost. A message that waits for a disk until the request times out gets that reason too.

The AMQP readers still apply the terms themselves, since they must refuse a body before they have read it. The aliveness test passes the alarm, or a probe would restart a node that consumers are emptying.

## Test

`interop`: `TestAnHTTPPublishKeepsToTheLimitsOnSizeAndStoredBytes` and `TestLowMemoryRefusesAnHTTPPublish`.

## Cost

None.
