// Package cold keeps the message bodies that outlive the shared log, in files
// that belong to one replica.
//
// Each replica has a [Space]: a sparse range of bytes. The group's state machine
// decides what goes at which address, so an address means the same bytes on every
// replica, and never comes to mean others. That is all that package fill
// needs to know: it asks any member for a range of addresses. Memory holds a few
// ranges for each replica, however deep its backlog.
//
// # The life of a byte
//
//	Spill ─▶ pending ─write, sync─▶ stored ─Release─▶ released ─log syncs─▶ unlinked
//	Open ──▶ missing ─Fill, sync──▶ stored
//
// A [Spill] says which pieces of log entries are to lie at an address. It is
// written in the background, and until then Read takes the bytes from the log.
// Every checkpoint carries a [Manifest] of the stored and the missing ranges and the
// pending spills. So no checkpoint waits for a write here, a full disk blocks no read, and
// a restart reads no file: it trusts the manifest.
//
// Two rules make a crash safe. A manifest calls a range stored only after it was
// synced. And a range is freed only after a checkpoint that omits it is durable.
// Whatever else a crash leaves in the files is swept away after the next start. If the log
// has lost records, its manifests may be old ones, and that is set aside first.
//
// # On disk
//
// A space is cut into blocks of 4 KiB, and into files of 16 MiB, which are named
// GROUP-REPLICA-NUMBER. A block is written whole, and afterwards only ever with the
// same bytes. It ends with a little-endian CRC-32C of its group, its number and its
// data, so a write that landed in the wrong place is caught as rot is.
//
//	block  data:4092 checksum:4
//
// A file with no live block is unlinked, and holes are punched in the others. One that
// cannot be opened any more gets a stand-in (standin.go).
//
// A Store is used only from its loop. It does all its disk work off the loop.
package cold
