package core

import (
	"errors"
	"io"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/raft/cold"
	"github.com/drover-mq/drover/internal/raft/wal"
)

func TestARestartFreesTheFilesOfQueuesThatWerePurgedAndHaveBoarded(t *testing.T) {
	withShelves(t, func(s *shelved) {
		n := s.seatsOf(s.queues[0])[1]
		for _, q := range s.queues {
			s.client(s.via, q).publish(string(amqp.NewMessage("", q.Name, nil, []byte(strings.Repeat("<purged>", 20<<10)))))
		}
		s.RunFor(time.Minute)
		before := n.disk.Clone()
		d := s.declarer(s.via)
		for _, q := range s.queues {
			d.must(func(done func(*amqp.Error)) { d.channel.PurgeQueue(q.Name, func(_ int, err *amqp.Error) { done(err) }) })
		}
		s.awaitAboard()
		s.stop(n)
		s.putColdFilesBack(before, n.disk) // It had yet to free them.
		s.start(n)
		s.RunFor(time.Minute)

		files, _ := n.disk.List(cold.Directory)
		if aside := wal.ListAside(n.disk); len(aside)+len(files) > 0 {
			s.Errorf("%d cold files are left, and %d directories are set aside", len(files), len(aside))
		}
	})
}

func (r *rig) putColdFilesBack(from, to *memdisk.Disk) {
	names, _ := from.List(cold.Directory)
	if len(names) == 0 {
		r.Fatal("the scene is not set: there was no cold file")
	}
	for _, name := range names {
		old, err := from.OpenRead(path.Join(cold.Directory, name))
		r.must(err)
		data, err := io.ReadAll(io.NewSectionReader(old, 0, 1<<30))
		r.must(err)
		file, err := to.Create(path.Join(cold.Directory, name))
		r.must(err)
		_, err = file.WriteAt(data, 0)
		r.must(errors.Join(err, file.Sync(), file.Close(), to.SyncDir(cold.Directory)))
	}
}
