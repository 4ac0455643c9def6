# Slow copies, and the promises about a blackout

| old | new | why |
|---|---|---|
| P31: a queue "resumes unaided when the nodes return" | the same if all of them return, and with a majority except in the cases that the guarantees list | It was never true of a blackout beside a dead node, [by choice](../what-no-broker-can-do.md). Its rule `resumes` is unchanged. |
| P94 | the same, and it may wait after a later blackout | Likewise. Its rule `after-recovery` is unchanged, so an act that meets that wait still reports it. |
| `multiraft`'s tests and a planted bug set or read `caughtUp` | `pace` | The field has three values now. Nothing else changed. |
