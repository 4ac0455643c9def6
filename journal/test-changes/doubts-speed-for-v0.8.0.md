# The model of evidence keeps a disk's addendum

`TestEvidence` and `TestEachRuleOfEvidenceIsNeeded` failed once [a new copy's doubt went into the addendum](../bugs/old-disk-freezes-its-node.md). The model's disk kept only the record, and so lost that doubt after every call, which no real disk does.
It now keeps both values, and so checks the addendum too. No scene, budget or rule has changed, and each rule's counter-example is still found. [An independent check](second-check-for-v0.8.0.md) found it sound.
