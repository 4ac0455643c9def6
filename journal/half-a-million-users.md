# Half a million users

## The problem

The rights were sorted slices. Each change copied a slice on every voter, and sent all of them to every cell: 4 MB and 510 ms beside 10,000 and 50,000 users.
Every request of the HTTP API that looked at the catalog fetched all users too, even a list of vhosts. Each change also had every open connection compile its permission again.

## Who holds what

Two promises had to stay. Once a revocation is answered, no node that reaches the cluster admits that user, also beside a hung disk. And a node checks logins while the metadata has no leader.

| option | a login in an outage of the metadata | memory at 500,000 users | |
|---|---|---|---|
| look a user up at its login, and cache it | fails for any user that the node has not seen. Those are just the clients of a dead node | what its clients need | no |
| the same, and ask other nodes | works only if one that has the user is alive; each cache needs its revocations | the same | no |
| **all users on every machine, fed by deltas** | as before | 78 MB, once for all cells | **chosen** |
| the same, with a copy on each disk to start from | as before, and a start fetches little | the same | no: every disk would have every hash, and not only the voters' |

So the aim that a node holds only the users that it needs is **not met,** on purpose. The first two were judged by reasoning.

## The design

- **`base/rows` is an immutable B-tree whose leaves are strings of 4 KiB.** A change copies one path. A snapshot, a listing and a login read it from any goroutine. 500,000 users are about 50,000 objects for the collector.
- **An `Access` remembers its latest 2 to 4 MiB of changes.** So any holder can answer "I have version v, and the rows before key k" with the present values of the keys that changed since, and the next page. That answer keeps no state.
  It is the only message: the subscription's updates, the first fetch, the leader's word to a stalled node, and the comparison with company in an outage all use it.
- **A `Mirror` is the machine's copy.** Cells give it what they hear, and it never goes back. Only the latest leader can take it to an earlier version, which means another history. Each update has a checksum of all rows, and a mismatch fetches them anew.
- **A node that hears of a revocation which it cannot apply yet takes no logins until it has.** That happens only if it has missed more than anybody remembers. Before, it had all rights or none in one message.
- The deletion of a vhost travels as one item, and each holder scans its permissions. As rows it would have overflowed the history, and sent every node to fetch all users.
- The API reads users from the node's own copy, once that has the version that the leader names behind its barrier.
- The broker reviews only the connections of the users that changed.

A first draft applied the subscription's deltas to a half-fetched table too. Under steady enrolment each page would then be outdated on arrival, for ever. A draft now takes only answers to its own questions.

Under version 5 a snapshot is byte for byte that of v0.6.0, but for one case: a list of limits or permissions that has become empty is written as none, and not as an empty one. Both read the same. The metadata's state hashes then differ between the two binaries.

## Figures

Beside 10,000 users, one more sends 3 kB between three nodes, against 4 MB before. A user with one permission takes 156 bytes. To apply a change allocates 16 KB beside 500,000 users, and 7 KB beside ten.

These are from `drover-lab devices users`. **They are not a fair pair.** The run of this tree on a quiet 32-core machine was starved of CPU and hit its time limit, so its figures come from four nodes on two busy, shared cores.

| | v0.5.0, 10,000 users; 8 quiet cores, one run | this tree, 500,000 users; two runs |
|---|---|---|
| add a user, median | 60 ms | 6.6, 5.3 ms |
| add a permission | 46 ms | 7.4, 3.8 ms |
| delete a user, which waits for every node's report | 102 ms | 59, 57 ms |
| list the vhosts | 21 ms | 5, 5 ms |
| a page of users, as the console asks | 24 ms | 307, 415 ms |
| list all users; export | 24; 27 ms | 1.0, 0.9 s; 1.9, 1.6 s |
| import | 7.3 s | 100, 96 s |
| back up; restore | 0.6; 8.3 s | 22 s; 126 s (one run) |
| the first login at a restarted node, which is no voter | 0.2 s | 0.9, 1.0 s |
| the first login after a blackout that follows the import by seconds | 3.3 s | **26, 26 s** |

## What stands in the way

- **A voter applies an imported user and its permission in 42 µs,** half of it in copying a path of the tree for each row. So 500,000 take 21 s on every voter, and as long again if a blackout comes before the next checkpoint.
  That is probably the 26 s above; it was not traced. One batch for each command would remove that half, but a command's items see each other's effects.
- After a blackout every machine fetches all users from the leader: 3.7 GB for 48 machines. Nodes can serve each other already, but do so only in an outage. That was not run.
- A page of a listing counts all users, for its total.
