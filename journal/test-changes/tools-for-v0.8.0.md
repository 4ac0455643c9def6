# Tests of the operator's tools that were changed for v0.8.0

| test | change | why |
|---|---|---|
| `TestRabbitMQ4ClientsThatCannotMoveAreNamed` | The dry run must exit with 3 and name two things, and with 0 under `--skip`. MQTT has a note of its own. | It required [the bug](../bugs/migrate-leaves-retained-messages.md): exit code 0 beside a session that stays, and a note that Drover has no MQTT. |
| `TestARestoreOfAnotherReleaseIsToldWhichCommandToUse` | Its request names a version. | Without one it is [refused before its body is read](../bugs/older-command-omits-retained-messages.md), with the same advice, and would no longer test the body. |
| `TestNoRouteTakesAnUnknownKeyInSilence` | `/v1/import/step` is among the paths that take no JSON. | It takes CBOR, as those of backups do, and must still refuse the body. |
| `TestEveryCommandIsFencedOrNamesItsObjectByID` | It has a row for each of two new commands. | It asks for those. |
| `TestRetainedMessagesAreRestoredAndReplaceNoNewerOne` | It runs under versions 6 and 7. | Each has its own command. |
| the rigs of `backup`, `salvage` and the simulator | They call `Outdated` on a repository, and give a publisher its capabilities directly. The status of `admintest` gives the active version. | Those signatures changed, and an import now asks for the version. |
