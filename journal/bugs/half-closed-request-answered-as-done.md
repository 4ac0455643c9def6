# A user's deletion could be answered with 200 though nothing was done

Status: fixed

## How it showed

By reading, and then in a test: the client had closed its sending half of the connection after the request, as `nc` does, and still read the answer.

## Cause

The server takes that for a hang-up, and may then give the request no turn. It wrote nothing, which Go sends as an empty 200.

## Fix

Such a request is answered with 503.

## Test

`TestARequestThatWasNotCarriedOutIsNotAnsweredAsDone` in `internal/server/admin`.

## Cost

None.

## Attack

An independent check sent 60 deletions over TLS, and closed its sending half up to 30 ms after each. All were answered with 503, and none was carried out.
