# A pattern takes the client ID as an argument

## The problem

[Each device had its own compiled copy of its permission](bugs/patterns-are-compiled-for-each-device.md), of up to 169 KB, and the metadata compiled one for each will.

## Variables

| option | why not |
|---|---|
| Charge each compiled pattern to its connection | A node of 1 GiB would refuse devices from about 1,300 on, and an edit would still compile them all. |
| Replace the ID in the routing key by a mark, and match one fixed pattern | An ID such as `a` also occurs where the pattern does not name it. |
| A private character for the variable, matched by our own automaton | Go's parser folds `(X|a)` into one class, so the character is lost. |
| **A named group for the variable** | Chosen. Lookarounds already work so. The automaton finds the positions at which the value stands, and an attempt jumps over it. A letter inside the group shows whether case is ignored there. |

`{username}` and `{vhost}` are arguments too, since a fleet with a user for each device had the same cost.
The old way pasted text, so `{client_id}?` made only the last character optional. A variable is now one unit. A random test finds no other difference outside classes of characters.

## Wills

| option | why not |
|---|---|
| A cache inside the state machine | Every voter and every replay would still run patterns, and a miss would still compile one. |
| The sender checks, and its claim carries the verdict | A sender does not have an adopted will before it claims it, so each would take two commands. |
| **The leader checks as it proposes** | Chosen. It has the will and the rights. The verdict names the version of the rights, and the entry refuses an "allowed" from before a revocation. The sender then asks again. |

## What was left as it is

A change of rights still reviews all of that user's connections in one turn. A revocation is answered once each node has acted on it, and a review in parts would have to hold that answer back.
Without the compiling it takes 4 µs for a connection: 20 ms for 5,000, and by extrapolation 0.26 s at a node's bound of 65,536.
Users whose patterns differ in their text still have one compiled copy each, which no account has.
