# Patterns were compiled for each client ID and each will

Status: fixed

## How it showed

An independent check of the design found three forms.

- 9,000 idle devices under `^trucks\.{client_id}(\.[\w-]{1,32}){1,6}$` took a node of 1 GiB to 1,689 MiB.
- An edit of that permission beside 15,000 devices stalled every node for 5 s.
- Under a permission of 800 topics, 4,000 wills took 57 s, and confirms waited for up to 21 s.

## Cause

A topic permission's variables were filled into its text, which was then compiled. That took 169 KB for each client ID, and as much for each user under `{username}`. The metadata's state machine compiled the author's patterns for each will, on every voter and again at each restart.

## Fix

A pattern with variables is compiled once, and the values are arguments of the match. The metadata's leader checks a will with its cached patterns, and the claim carries the verdict. A roll call reads only the wills of its own node.
See [the decision](../patterns-take-arguments.md).

## Test

`TestAClientsTopicPermissionCompilesNothing`, `TestAClaimRunsNoPatternAndBelievesNoVerdictFromBeforeARevocation`, and `TestATemplateMatchesWhatItsTextWithTheValuesWould`, which compares 3,000 random patterns with the old way. On real nodes the 9,000 devices now take 413 MiB, the edit holds a confirm up for 0.04 s, and the wills take 1.9 s.

## Cost

A pattern with variables runs on Drover's own matcher, which is slower than Go's for one that needs a single pass. A claim is repeated if a right is taken away between its check and its entry. Until the upgrade is finalized, wills are checked the old way.
