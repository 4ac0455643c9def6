# Runs of the promise check

[test/promises](../test/promises/PROMISES.md) lists what the brief and the documents promise, and judges each promise from a record of what clients sent and got back
while nodes failed. This page has every run, the failed ones too.
