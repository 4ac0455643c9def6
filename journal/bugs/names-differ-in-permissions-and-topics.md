# Over MQTT, names meant other things in permissions than in topics and queues

Status: fixed

## How it showed

Three independent checks found three forms. The user `pump7.north` was refused its own topics, and allowed those of `pump7`. RabbitMQ's exact permissions refused every clean session. Under `{client_id}`, 10 of 10 retried messages went to the quarantine.

## Cause

A name was filled into a pattern as it is, while a topic's dots and slashes change places. A clean session was checked by its name with the random tail. A message remembered its publisher's user, and not its client ID.

## Fix

Names are spelled as in a topic, before the check for wildcards. Permissions and policies also know a clean session by RabbitMQ's names. A message remembers the client ID.
The new spelling waits for cluster version 7. At first only the metadata's check of a will did, and an independent check found that a will was then accepted and dropped between the roll and the finalize.
The finalize also changes the spelling for open connections. A will that one has left under the former spelling is then refused, and counted, as its publishes are.

## Test

`core`: `TestANameMeansTheSameInAPermissionAsInATopic`, `TestAWillThatIsAcceptedBeforeTheFinalizeIsSent`, `TestTheFinalizeRespellsThePermissionsOfOpenConnections`, `TestACleanSessionGoesByRabbitMQsName` and `TestADeadLetterKeepsItsPublishersClientID`. `interop`: the scene `tight`.

## Cost

A message from a user with topic permissions is longer by its client ID. `{vhost}` in a token's scope is still filled in as it is.
