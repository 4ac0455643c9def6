# Tests that changed with the work on the customer's size

| test | change | why |
|---|---|---|
| `TestACopyThatKeepsAskingInMidStepLetsARecoveryThrough` | It plays 40 seeds, and not only the first 12. It still demands that the term rises in six, and judges every seed as before. | The term rose in 45 of 100 seeds, so any change that shifts the seeds failed the count about every second time. |
| `TestANodeThatHasLeftIsNotBlamedWhileOtherAnswersAreDue` | It plays seeds from 0 until an answer was due in 20 of them, and fails if that takes 60. It played 20, and wanted one due in 19. Every seed is judged as before. | None was due in 49 of 400 seeds, so any change that shifts the seeds failed the old count more often than not. |
| `TestASleeperNoticesThatItsProcessWasStopped` | Each sleep has up to three periods. | A sleeper now stays in the kernel for several. |
