# Tests that changed with the fixes of wrong answers

| test | change | why |
|---|---|---|
| `interop`: `TestADeletedAdministratorCannotProceedWithoutSilentNodes` | It was expected to fail, and sent a request that only looks. It now names a node and accepts the risk, which must never take effect, and then does so with the secret. | The bug is the waiver. To look is allowed at such a node, as it is with `drover status`. |
| `cli`: `TestProceedingWithoutANodeTakesTypedConsent` | Its waiver beside two silent voters of three must also say that it waits for them. | That is [the fix](../bugs/deleted-administrator-can-waive.md). |
| `cli`: `TestStatusSaysWhyItHasNotConverged` | It expects two counts in place of one. | The one mixed moves and checks. |
| `core`: `TestClientsThatDoNotReadHoldUpNoOtherClientsMessages` | It was expected to fail. The command may now come before the retained message of another topic, and a later message of that topic must come after it. | No promise orders the first two, and the fix lets them pass. |
| `core`: `TestAPublishWithQoS2ComesOnceAlthoughItIsResentOnANewConnection` | It was expected to fail. The repeat now has DUP, and there are four kinds of end. | MQTT demands DUP on a repeat. Without it the publish may be the first of a client that has restarted. |
| `broker`: the rig's metadata | Its answer for a missing queue says since when none has been deleted. | The real one does, which `controller`'s `TestALookupSaysForHowLongItsNameHasHadNoQueue` shows. |
| `interop`: the console's two scenes with a purge | They wait for the purge's answer, and close it. | The dialog used to close without a word. |
| `interop`: the refused publishes in `exact_test.go` | Three have an empty payload, and two new ones have none. | They would otherwise be refused for that alone. |
