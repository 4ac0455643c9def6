# The console replaced settings without a word

**The problem.** An independent check found that "Add a user", a policy's "Add" and "Grant" replaced whatever had that name. A page that had been left open saved its old
length limit back, which drops messages. Every form sent RabbitMQ's unconditional PUT, and the lists of settings never refreshed.

| option | verdict |
|---|---|
| Read, then write, in the browser | Two administrators can both pass the read. |
| A revision number in each record | It changes what is stored, and records of the first release have none. |
| A hash of the record's content, checked when the command is applied | **Chosen.** Nothing new is stored. A record that was changed and changed back passes, which does no harm. |
| A command that wraps another with a condition | The controller switches on the type of a command in six places, and each would have to unwrap it. A field on the six commands needs none of that. |
| An ETag in each item of a list | It adds a key to RabbitMQ's documents. The console also redraws a row only if its text differs, so after a change of password the row would keep a stale tag for good. The form reads the one record as it opens instead. |

Vhosts, queues and exchanges need no field. Their commands already say whether they made something, and never replace anything.

**Before the upgrade is finalized,** no command can carry a condition, since an older binary would ignore it and the copies would diverge. Refusing conditional requests would leave the console unable to add a user
for as long as an operator keeps the way back open. So the node checks the condition against a linearizable read, with the same code, and sends a plain command. That misses only a change that commits between the two.

**Tests.** `TestAConditionalCommandChangesOnlyWhatItExpects`, `TestOfManyEditsOfOneVersionOnlyOneIsSaved`, and the browser's scenes in `interop/clients/console/exact.js`.
The simulator has no conditional commands: they add no message, and its recoveries rewind the metadata, which a check of "set only once" would have to excuse.

## Attack

An independent check raced six conditional writes through three real nodes, 105 times: new policies, users, vhosts, queues and exchanges, and edits of policies and users. Each race had one winner and five answers of 412.
A refused `PUT` left a vhost's description and defaults alone. The check mended [`drover user add`](user-add-replaces-a-user.md).
