# Tests that changed with the fixes of wrong answers

| test | change | why |
|---|---|---|
| `interop`: `TestADeletedAdministratorCannotProceedWithoutSilentNodes` | It was expected to fail, and sent a request that only looks. It now names a node and accepts the risk, and then does so with the secret. | The bug is the waiver. To look is allowed at such a node, as it is with `drover status`. |
| `cli`: `TestProceedingWithoutANodeTakesTypedConsent` | Its waiver beside two silent voters of three is now refused. It passes once the second silent node is no voter. | That is [the fix](../bugs/deleted-administrator-can-waive.md). |
| `cli`: `TestStatusSaysWhyItHasNotConverged` | It expects two counts in place of one. | The one mixed moves and checks. |
