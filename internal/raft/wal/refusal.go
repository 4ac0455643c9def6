package wal

import (
	"errors"
	"syscall"

	"github.com/drover-mq/drover/internal/base/disk"
)

// A file system can refuse writes although it reports free bytes, as at a quota or without inodes.
// So once it has refused one, the log believes no measurement until the disk has really given it room.

// Shortage says what a disk lacks that refuses writes in spite of its free bytes. It is empty if there is no such thing.
type Shortage string

// The shortages.
const (
	NoQuota  Shortage = "its quota is used up"
	NoInodes Shortage = "it has no inodes left"
	NoRoom   Shortage = "it refuses writes, although it reports free space"
)

// probeSegments is how much a disk must give before it counts as having room again.
const probeSegments = 2

// Shortage returns what the last measurement found.
func (l *Log) Shortage() Shortage { return l.space.shortage }

// NoteRefusal takes the disk's word that it is full, whatever was measured.
func (l *Log) NoteRefusal() {
	l.space.refusals++
	m := l.space.ledger.BeginMeasurement()
	m.TotalBytes, m.IsRefused = l.stats.TotalBytes, l.space.shortage != ""
	l.space.ledger.Measured(m)
	l.space.reviewLow()
}

// probeName is the name of a file by which to look for a shortage, or empty if there is no reason to.
func (l *Log) probeName() string {
	if l.space.provenAfter == l.space.refusals {
		return ""
	}
	return newSegment(l.fs, l.dir, 0, l.newSalt()).sparePath()
}

// findShortage tries to make a file of some size under a spare's name, and removes it. It blocks.
func findShortage(fs disk.FS, name string, bytes int64) Shortage {
	f, err := fs.Create(name)
	isCreated := err == nil
	if isCreated {
		err = f.Allocate(bytes)
		_, _ = f.Close(), fs.Remove(name) // The next start takes one that is left for a spare.
	}
	switch {
	case errors.Is(err, syscall.EDQUOT):
		return NoQuota
	case !disk.IsFull(err):
		return ""
	case isCreated:
		return NoRoom
	}
	return NoInodes
}
