# Another file opened an exchange that an import of the first release had left partly bound

Status: fixed

## How it showed

Found by reading [the hold](../import-hold.md), and shown on the real metadata. An import of the first release stops with 499 of an exchange's 1,200 bindings made, and the cluster is upgraded.
Another file that has the exchange and its first binding then opened it, and messages for the missing bindings were confirmed and dropped. The first release lets any file that names the exchange do that.

## Cause

That release did not record whose exchange was unfinished, so the first binding was taken as the sign of a repeat.

## Options

| option | verdict |
|---|---|
| No file opens such an exchange, and only a release does | It is safe, but the first release's documents tell the operator just to repeat the file |
| Require every binding that the exchange has so far | A file with exactly those 499 would still open it |
| Require those, and at least one more | **Chosen.** The stopped file had more, or the exchange would not be marked. The importer reads the catalog, if the command that takes the hold has found a closed exchange |

Bindings to temporary queues do not count, since applications go on making those.

## Test

`imports`: `TestOnlyItsOwnFileOpensAnExchangeThatTheFirstReleaseLeft`, with three other files, and `TestARepeatFinishesAnImportThatTheFirstReleaseLeft`.

## Cost

If somebody has added a lasting binding meanwhile, the true repeat leaves the exchange closed too. It says so, and a release opens it.
A later edition of the file, with all the bindings that were made and other ones after them, cannot be told from the repeat. The exchange then opens with all of that edition's bindings.
