// Package wal is a node's one log, shared by all its Raft groups.
//
// Each group has a Stream: a Raft log, a hard state, and the latest Checkpoint
// of its state machine. A checkpoint names the older entries that it still
// needs (message bodies), so bodies are written once and stay where they are.
// Memory holds only where each entry is.
//
// A Log is used only from its loop. Whatever is written while the disk is busy
// becomes one batch, which takes one write and one sync. Reads see a write at
// once; Sync says when it is durable.
//
// # On disk
//
// The log is a series of numbered segment files. Integers of a stated width
// are little-endian, and checksums are CRC-32C.
//
//	segment  magic:8 version:4 number:4 salt:8 checksum:4  batch...
//	batch    salt:8 length:4 flags:4 position:8 body checksum:4 checksum:4  record...
//	record   checksum:4 length:4 kind:1 group replica  fields...
//
// A batch is atomic. Its salt, drawn afresh for each use of a file, keeps a
// recycled file's old batches from replaying. A record has its own checksum
// so that it can be read alone.
//
// # Records are facts
//
// No record is an operation on earlier ones. Each states one thing in full
// ("entry 7 is this", "the log ends at 9, and the vote is that"), and the last
// statement of a thing wins. So a record that is still the last of its kind
// can be copied to the head byte for byte, and a segment that has no such
// record can go, whatever remains on either side of it. See reclaim.go.
//
// # Tear or corruption
//
// A batch is written only once the one before it is synced. So a bad batch
// with nothing after it is a torn write, and is cut; with any batch after it,
// it was once good, and Open returns ErrCorrupt. A log that falls quiet writes
// an empty batch as a witness to its last. A segment's final batch says that
// another segment follows, and a manifest record says which segments were
// freed on purpose, so a missing file is noticed too. See recover.go.
package wal
