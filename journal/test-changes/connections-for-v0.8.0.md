# Tests that changed with the ends of connections

| test | what changed | why |
|---|---|---|
| `core`: `TestAfterAnyPauseARequestAppliesUnless…`, `gateway`: `TestAChangeThatArrivesWithItsHangUp…`, `interop`: `TestAfterAPauseAnAbandonedRequest…` | They required that a purge, delete or unbind with `no-wait` is carried out after a hang-up. They now require that it is not, and have new names. Declares and binds are judged as before. The first has one more client, which stays connected. | They required [a loss](../bugs/late-no-wait-purge-takes-later-messages.md). |
