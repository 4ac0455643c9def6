# Rounds that were counted in queues, and a credit that was counted on the link

## The problem

A run of CI failed in the act `long-arguments`: a node with a limit of 256 MiB took 256, of which 163 were live.
The act fills the catalog with about 250 queues that have 65 KB of arguments each, and lists them. That is only 16 MB.

The collector holds a node at 80% of its limit, so **a peak of about 205 MiB is normal for any act that makes garbage.**
It loses that hold when what is live nears its own limit of 180 MiB, above all on crowded cores. So we looked at what is live, in heap profiles that were taken every 150 ms.

| live on the metadata's leader | MB |
|---|---|
| the log's cache | 24 to 32 |
| the arguments in the metadata, in the node's records, in each copy's label, and a third of them in the cache of records | 55 |
| two listings | up to 25 |
| **the deletion of the vhost, after the act** | 60 and more |

We had guessed the listings, a snapshot or a change since v0.6.0. All three were wrong. v0.6.0 had 124 to 167 MiB live, and peaks of 215 to 222.

A vhost is deleted in rounds of 512 queues. A round changes each record, so each goes whole to its three nodes, and once more to the node that asked.
Here that was all 16 MB in one turn, in four messages, each of which was copied two to four times while it was coded. The same turn held up a bystander's confirms for over a second.

## What each change gained

Each row has five or six runs, with two clusters at once on four cores. They are counts of memory from a shared machine, and the times only show the order of size.

| | peak, MiB | live, MiB | a bystander's worst confirm, ms |
|---|---|---|---|
| before | 218 to 249 | 118 to 145 | 1,570 to 2,950 |
| only: an update ends at 512 KiB | 212 to 228 | 122 to 146 | 1,220 to 2,210 |
| that, and parts of a list of 1 MiB in place of 4 | 214 to 227 | 113 to 140 | 700 to 890 |
| **only: a round of the deletion ends at 1 MiB** | 203 to 206 | 113 to 127 | 90 to 140 |
| all three | 200 to 206 | 104 to 120 | 60 to 120 |
| what we kept: rounds and updates | 202 to 215 | 110 to 134 | 40 to 130 |

The profiles' live figure misses short spikes, so the peak says more.

- The size of a round decides what an entry does, so it waits for cluster version 6.
- A change of policy had the same fault, with rounds of about 150 queues. Three changes over such a catalog took a node to 245 MiB once, after other acts. With rounds of 1 MiB they take 207 or 208.
- We kept the bound on updates, though it adds nothing here. A node that has missed many changes is still sent up to 2,000 records at once, which could be 256 MB in one message.
- We left the parts of lists alone. Smaller ones save about 12 MB here, but ordinary arguments would then end a part at under 2,000 queues in place of about 5,000.
- We did not charge more for long arguments. They count four times, and at rest a node holds them three or four times. A higher charge could also refuse to restore a catalog that v0.6.0 had accepted.
- We did not share equal long arguments among queues. This act would have gained, and one with different arguments would not.

## The next nearest act

`assigned-backlog` reached 226 and 230 MiB, with 156 to 177 live. v0.6.0 reached 205, with 133. Its consumers do not read, and their gateway held 260,000 empty messages, or 67 MB, on an account of 21 MB.

A session that has had to wait is granted a credit of 1 MiB. It paid from that for an update's bytes on the link, about 20 for an empty message, and was then charged about 390 for each.
So one credit admitted some 16 MB, without a look at the account. Now what the deliveries cost beyond those bytes also uses the credit up. v0.6.0 has the same fault, and we did not find out why it shows less there.

The gateway now holds 17 MB. In five runs the act's peak was 205 to 207 MiB, with 127 to 131 live. Most of the rest is the log's cache, and the 262,144 assigned messages that a node of any size allows itself.

## Afterwards

`TestFindings` and `TestFindingsOverTLSDuringDrains` each passed twice, on four cores that the simulator was also using. The highest peak of any act was 214 MiB, and the most that was live about 140.
