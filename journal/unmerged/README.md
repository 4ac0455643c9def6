# Work that is not merged

Each file is a series for `git am -3`. None is part of the product, since none is whole or measured yet.

| series | applies to | what it is | what it lacks |
|---|---|---|---|
| `drain-deadline.patch` | `049204c` | [One deadline for a drain](../drain-deadline.md). A rack took 1.8 s in place of 3.0. | Its p99 does not hold. `add-rack`, `drain-rack-dead` and `drain-rack-backlog` were not measured. |
| `drain-cautious.patch` | after the deadline | A drain begins slowly, and speeds up while clients feel nothing. | Any measurement. |
