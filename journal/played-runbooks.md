# Playing the runbooks

## The problem

The runbooks had been followed by hand, on idle clusters. Under traffic one of them [deleted confirmed messages](wrecked-queues.md), and no test would have noticed.

## The options

| | the page and the test can drift | the page stays readable |
|---|---|---|
| a test that does the same steps in its own words | yes | yes |
| the page as a script, with its faults and checks in hidden comments | no | no: a page branches, and its scenes need more setting up than it has text |
| **the test quotes each command, and a shell runs the page's text** | no | yes |

The last was built, in `test/runbooks`. A test fails if its page lacks a command that it quotes, or has one that no scene runs. The lab's clients publish and consume throughout, and its checker judges
every message. The prose between the commands is checked only where a test quotes it. The pages on upgrading and on moving from RabbitMQ need other binaries, and are not played there.

## What it found

| page | what was wrong | what changed |
|---|---|---|
| sick-disk | `remove` was refused straight after the `set-aside delete` that it had asked for, since the node had yet to delete | `set-aside delete` waits |
| sick-disk | `inspect` failed without advice on a directory whose log is unreadable, which is why a whole directory is set aside | it names `--salvage` |
| replace-a-dead-machine | `admit` in the first second after a death said "it was so already", and the new machine went on waiting | the page waits for `node_down` first |
| add-capacity | the phrases to look for in the log were paraphrases, so a search missed some | the page quotes the log |
| lost-majority, copies-that-wait | on three nodes the `drain` is always refused | the pages say to add nodes first |

Two more came from writing the checks. After a recovery, publishers must send again what was *confirmed* after the survivor's last entry, and the page said "sent". And round 2 of rotating the secret is not safe to repeat on a node.
