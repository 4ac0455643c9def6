# With the shipped systemd example, a reload could not pick up a new TLS key

Status: fixed

## How it showed

By reading: the example passed the key by `LoadCredential`, and the runbook said to replace the files and reload. The new certificate then met the old key, and the node kept the old pair.

## Cause

systemd copies a credential only when the service starts.

## Fix

The example has the node read the key's own file, by a supplementary group. The runbook says why. We had no systemd to run it under.

## Test

`TestTheSystemdExampleReadsNoCertificateFromACopy` in `test/deploy`.

## Cost

The key must be readable by one group, and not only by root.
