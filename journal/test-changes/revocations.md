# Tests that changed with the fixes of revocations

| test | change | why |
|---|---|---|
| `core`: `TestAThawedNodeAdmitsNoUserWhoWasDeletedMeanwhile` | It was expected to fail, and called the broker at once. It now waits as a gateway does, in twelve scenes. | The cure is before the broker, where the password is checked. The act `access` covers the wiring on real processes. |
| `core`: `TestADeletedUserStaysDeletedThroughACrashOfEveryNode` | It was expected to fail. It now cuts the power at the answer and not 0.3 s later, for each node, also beside a slow sync. | That is the harder case. |
| `node`: `TestAFirstCellThatKeepsItsClientsSharesTheMemoryWithItsNewSiblings` | Each try sends eight messages of 1 MiB, and not nine. It requires the same refusal. | It failed twice under load. The second time its connection was closed with 506, holding eight messages. By reading, the memory had shrunk after the eighth, so the ninth could not be read. That close is right, and commits nothing. |
