package core

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/base/disk"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/raft/multiraft"
	"github.com/drover-mq/drover/internal/raft/wal"
)

// SetAside moves the files of a node that is not running out of the way. They
// are kept until an operator deletes them.
func SetAside(fs disk.FS, l loop.Loop, cause error) error {
	suffix := ""
	if d := new(disproved); errors.As(cause, d) {
		suffix = d.suffix()
	}
	if err := wal.SetAsideAs(fs, l, fmt.Sprint(cause), suffix); err != nil {
		return fmt.Errorf("%w: %w", ErrDiskRefuses, err)
	}
	return nil
}

// asideKeeper knows the node's set-aside directories. Any of them may hold the
// only copy of a message, so it deletes one only on an operator's order.
type asideKeeper struct {
	loop loop.Loop
	fs   disk.FS
	log  *slog.Logger

	list []wal.Aside
	// unsaved are the copies that could not be moved to such a directory.
	unsaved []wal.Aside
	busy    bool // refresh is working off the loop
}

func newAsideKeeper(l loop.Loop, fs disk.FS, log *slog.Logger) *asideKeeper {
	k := &asideKeeper{loop: l, fs: fs, log: log, list: wal.ListAside(fs)}
	for _, a := range k.list {
		log.Warn("keeping files that were set aside; see `drover set-aside`", "name", a.Name, "bytes", a.Bytes, "reason", a.Reason)
	}
	return k
}

// refresh carries out an order, which is meta.Node.DeleteSetAside, and lists
// the directories again: an operator may also move or delete them by hand.
func (k *asideKeeper) refresh(order string) {
	if k.busy {
		return
	}
	k.busy = true
	doomed := slices.DeleteFunc(strings.Fields(order), func(name string) bool {
		return !slices.ContainsFunc(k.list, func(a wal.Aside) bool { return a.Name == name })
	})
	errs := make([]error, len(doomed))
	var list []wal.Aside
	k.loop.Go(func() {
		for i, name := range doomed {
			errs[i] = wal.DropAside(k.fs, name)
		}
		list = wal.ListAside(k.fs)
	}, func() {
		k.list, k.busy = list, false
		for i, name := range doomed {
			if errs[i] != nil {
				k.log.Warn("cannot delete files that were set aside", "name", name, "cause", errs[i])
			} else {
				k.log.Info("deleted files that were set aside, as an operator asked", "name", name)
			}
		}
	})
}

// review carries out an order for the copies that wait to be set aside, and lists the others.
func (k *asideKeeper) review(order string, copies []multiraft.Unsaved) {
	k.unsaved = nil
	for _, c := range copies {
		if !slices.Contains(strings.Fields(order), c.Name) {
			k.unsaved = append(k.unsaved, c.Aside)
			continue
		}
		k.log.Info("deleting a copy that could not be set aside, as an operator asked", "name", c.Name)
		c.Delete()
	}
}

// describe fills in the keeper's part of the node's report.
func (k *asideKeeper) describe(s *meta.Storage) {
	all := slices.Concat(k.list, k.unsaved)
	s.SetAsideTotal = len(all)
	for _, a := range all[:min(len(all), meta.SetAsideMax)] {
		s.SetAside = append(s.SetAside, meta.SetAside(a))
	}
}
