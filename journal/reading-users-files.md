# Reading users' files

## The problem

An independent check saved each of Drover's inputs as editors and Windows do. Nine finds had one shape: a parser skipped what it did not understand, and the node went on with less than it had been told.
Three of them let somebody in. Each file had a reader of its own, so each had to be found by itself.

## What we chose

Package `text` turns bytes into text, with one call of `golang.org/x/text`. It honours a byte order mark, and refuses anything that is then not UTF-8, with the line.
Package `pemfile` counts the blocks that a file meant to have, and refuses it if fewer can be read. Each parser above them reads to the end, and refuses what it does not understand.

| option | why not |
|---|---|
| Guess Windows-1252 if a file is not UTF-8 | It cannot be told from Windows-1250 or Latin-9, and a wrong guess changes a permission's pattern. |
| Refuse every mark | PowerShell 5 writes one for each `>`, and RabbitMQ reads them. |
| Warn of what is skipped | Nobody reads the log of a node that has started. |

## What is not text

The cluster's secret is still taken as bytes. It may be binary, and a node that stripped a mark would derive other keys than v0.4.0 does, and so split a cluster during its upgrade.
A secret that differs is refused by the peers, with a message that leads to the file.

## What we nearly missed

A mark can also stand in the middle of a file, after `cat a b`. The reader removes one at the start of any line. UTF-16 without a mark is valid UTF-8, so a zero byte is refused too.
