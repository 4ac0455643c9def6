// Package wal is a node's one log, shared by all its Raft groups.
//
// Each group has a Stream: a Raft log, a hard state, and the latest Checkpoint
// of its state machine. A checkpoint names the older entries that it still
// needs (message bodies), so bodies are written once and stay where they are.
// Memory holds only where each entry is. A large checkpoint is written in parts (parts.go).
//
// A Log is used only from its loop. Whatever is written while the disk is busy
// becomes one batch, which takes one write and one sync. Reads see a write at
// once; Sync says when it is durable. Only Open, Close, ReadEntries and
// ReadCheckpoint block. The last two are for tools, and for before the loop runs.
//
// # On disk
//
// The log is a series of numbered segment files. Integers of a stated width
// are little-endian, and checksums are CRC-32C.
//
//	segment  magic:8 version:4 number:4 salt:8 checksum:4  batch...
//	batch    salt:8 length:4 flags:4 position:8 body checksum:4 checksum:4  record...
//	record   checksum:4 identity checksum:4 length:4 kind:1 group replica  fields... payload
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
// # Damage
//
// Damage costs only the records that it hits, as in Alagappan et al.,
// "Protocol-Aware Recovery for Consensus-Based Storage" (FAST 2018). Beside each
// segment is its catalog, which repeats every record but for the data of entries
// (catalog.go). So damage to one place loses no checkpoint, hard state,
// tombstone or value, and an entry that it hits keeps its index and term. The
// stream lists such an entry among its Holes until the caller has got it from
// another node (damage.go). So it does those that a snapshot needs (install.go).
//
// A batch is written only once the one before it is synced, and catalogued only
// once it is synced itself. So a bad batch that is not in the catalog and has
// nothing after it is a torn write, and is cut. Any other was once good. If
// neither file says what it held, it is lost, and LostRecords reports that any
// stream may have forgotten something. recover.go and replay.go call that a hole
// in the log. Unlike a stream's Holes, it cannot be named, and so not fetched.
//
// # Failing and full disks
//
// No error stops the log. A write that fails is made again, if need be in
// another file, and until then the log is Stalled (retry.go). A write to a file
// that has been deleted or replaced counts as failed. A few spare files are
// always allocated, and are recycled rather than deleted, so the log can go on
// and free space on a disk that is full (room.go).
package wal
