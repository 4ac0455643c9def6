# The console said more than it knew, or acted on more than it showed

Status: fixed

## How it showed

An independent review of the console found these in a browser.

| what happened | cause | now |
|---|---|---|
| "The message is saved", for a repeat that its queue dropped | A confirm does not tell the two apart | For a message with an ID, the page says that it may have been dropped |
| "Close a user's…" closed connections outside the chosen vhost | The API had no way to narrow that | It takes `?vhost=`, and the form names the vhost |
| Closing a mistyped user looked like success | The API answers 204, as RabbitMQ's does | The page first looks, and says that nothing was closed |
| A publisher's `x-death` broke "Look at" for the whole queue | A header's value went into a template | It is shown like any other value |
| Traffic figures stood still under a time that went on | The page's age followed only the status | It follows whichever is late |
| A vhost that was made elsewhere could not be chosen | The list was read once | It is refreshed with the page |
| A delete named no vhost, and a revocation did not say that it closes connections | | Both say so |
| Names that differ in white space looked alike | A browser collapses that | It is spelled out |
| A binding with the key `.` or `..` could not be removed | A browser resolves those in a path | Its `properties_key` is escaped |

A queue or an exchange with such a name still cannot be addressed by a browser. The page says so, and points to the command line.

## Cause

Each is in the table. Most tests of the console had one vhost, ordinary names and a healthy cluster.

## Fix

Each is in the table.

## Test

`interop`: `TestTheConsoleSaysWhatItActsOn`.

## Cost

An open page asks for the names of the vhosts at each refresh.
