# Tests that changed with the answers to operators

| old | new | why |
|---|---|---|
| `TestADeletionCanInsistOnWhatWasRead`: a purge with `If-Match` gets 400 | the same test asks that of an unbind; `TestAPurgeWithAConditionSparesAQueueThatWasMadeAnew` | A purge now takes the condition. |
