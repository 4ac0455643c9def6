# Tests that changed with the work on the customer's size

| test | change | why |
|---|---|---|
| `TestACopyThatKeepsAskingInMidStepLetsARecoveryThrough` | It plays 40 seeds, and not only the first 12. It still demands that the term rises in six, and judges every seed as before. | The term rose in 45 of 100 seeds, so any change that shifts the seeds failed the count about every second time. |
| `TestASleeperNoticesThatItsProcessWasStopped` | Each sleep has up to three periods. | A sleeper now stays in the kernel for several. |
