# Tests that changed with the attempts at the last losses

| test | change | why |
|---|---|---|
| `broker`: `TestAPublishWhoseRouteMayBeForgottenIsNotConfirmed`, which was expected to fail | It is `TestAPublishWhoseRouteMayBeForgottenIsKept`, and requires the message in the quarantine before its confirm. | [The fix](../bugs/forgotten-bindings-drop-publishes.md) keeps the message, where the test asked for a nack. Its rig also never told a node of the wait. |
