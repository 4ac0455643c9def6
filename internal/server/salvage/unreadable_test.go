package salvage

import (
	"errors"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop/virtual"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/raft/multiraft"
	"github.com/drover-mq/drover/internal/raft/wal"
)

// editedNode is stoppedNode with a change to its log, or to the stream of its queue.
func editedNode(t *testing.T, edit func(*wal.Log, *wal.Stream)) *memdisk.Disk {
	d, _ := stoppedNode(t, 20, 0, time.Minute)
	w := virtual.NewWorld(2)
	l := w.NewLoop()
	log, err := wal.Open(d, l, wal.Options{SegmentBytes: 64 << 10})
	if err != nil {
		t.Fatal(err)
	}
	l.Post(func() {
		for _, s := range log.Streams() {
			if s.Group() != ident.MetaGroup {
				edit(log, s)
			}
		}
		log.Sync(func() {})
	})
	w.RunFor(time.Second)
	l.Kill()
	return d
}

func withEntry(data []byte, committed uint64) func(*wal.Log, *wal.Stream) {
	return func(_ *wal.Log, s *wal.Stream) {
		state := s.HardState()
		state.Commit = s.LastIndex() + committed
		s.Append(state, []raftpb.Entry{{Index: s.LastIndex() + 1, Term: state.Term, Data: data}})
	}
}

// withCheckpoint ends the stream in a checkpoint. That has the label of the last one, and the given state of a queue.
func withCheckpoint(t *testing.T, state []byte, edit func(image []byte) []byte) func(*wal.Log, *wal.Stream) {
	return func(log *wal.Log, s *wal.Stream) {
		c, loadErr := s.ReadCheckpoint()
		old, err := multiraft.ReadSnapshot(c)
		if err := errors.Join(loadErr, err); err != nil {
			t.Fatal(err)
		}
		withEntry(nil, 1)(log, s)
		image := edit(append(c.State[:len(c.State)-len(old.State)], state...))
		s.Checkpoint(wal.Checkpoint{Index: s.LastIndex(), Term: s.HardState().Term, State: image}, s.LastIndex()+1)
	}
}

func unedited(image []byte) []byte { return image }

func TestFilesOfANewerReleaseAreRefused(t *testing.T) {
	const newer = 200
	for name, edit := range map[string]func(*wal.Log, *wal.Stream){
		"pin": func(log *wal.Log, _ *wal.Stream) {
			log.Put(version.PinKey, wire.Uint(nil, version.Supported.Newest+1))
		},
		"committed entry":   withEntry([]byte{newer, 0}, 1),
		"uncommitted entry": withEntry([]byte{newer, 0}, 0),
		"queue's state":     withCheckpoint(t, []byte{newer}, unedited),
		"checkpoint":        withCheckpoint(t, nil, func([]byte) []byte { return []byte{newer} }),
	} {
		tallies, err := Read(editedNode(t, edit), fileBlocks, Filter{Queue: "orders"}, func(*Message) error { return nil })
		if !errors.Is(err, version.ErrUnsupported) && !errors.Is(err, wal.ErrNewerFormat) {
			t.Errorf("with a newer %s, got %+v and %v", name, tallies, err)
		}
	}
}

func TestACopyThatCannotBeReadIsNotCalledEmpty(t *testing.T) {
	for name, edit := range map[string]func(*wal.Log, *wal.Stream){
		"queue's state": withCheckpoint(t, []byte{1}, unedited),
		"checkpoint":    withCheckpoint(t, nil, func(image []byte) []byte { return image[:2] }),
	} {
		d := editedNode(t, edit)
		for _, filter := range []Filter{{}, {Queue: "orders"}} {
			tallies, err := Read(d, fileBlocks, filter, func(*Message) error { return nil })
			if err != nil || len(tallies) != 1 || !tallies[0].Uncounted {
				t.Errorf("with a malformed %s and %+v, got %+v and %v", name, filter, tallies, err)
			}
		}
	}
}

func TestAMalformedEntryIsCountedAsLost(t *testing.T) {
	if got, tally := salvaged(t, editedNode(t, withEntry([]byte{1}, 1))); len(got) != 20 || tally.LostEntries != 1 {
		t.Errorf("got %d messages and %+v", len(got), tally)
	}
}
