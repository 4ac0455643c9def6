package node

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/drover-mq/drover/internal/base/disk"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/feed"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/steward"
	"github.com/drover-mq/drover/internal/raft/multiraft"
	"github.com/drover-mq/drover/internal/raft/wal"
	"github.com/drover-mq/drover/internal/server/admin"
	"github.com/drover-mq/drover/internal/server/salvage"
)

// lockStopped keeps a node from starting in a directory while it is being read.
func lockStopped(dir string) (io.Closer, error) {
	if _, err := os.Stat(dir); err != nil {
		return nil, err
	}
	lock, err := disk.Lock(dir)
	if err != nil {
		return nil, fmt.Errorf("%w. Stop the node, or ask it for /v1/replicas", err)
	}
	return lock, nil
}

// Salvage reads the messages in a stopped node's data directory, or in a set-aside one.
func Salvage(dir string, filter salvage.Filter, emit func(*salvage.Message) error) ([]salvage.Tally, error) {
	lock, err := lockStopped(dir)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	return salvage.Read(disk.OS(dir), 0, filter, emit)
}

// Inspect lists the queue copies in a stopped node's data directory, or in a set-aside one.
func Inspect(dir string) (admin.Replicas, error) {
	lock, err := lockStopped(dir)
	if err != nil {
		return admin.Replicas{}, err
	}
	defer lock.Close()
	log, err := wal.OpenReadOnly(disk.OS(dir))
	if errors.Is(err, wal.ErrCorrupt) {
		return admin.Replicas{}, fmt.Errorf("%w, so its copies cannot be listed. --salvage may still find messages", err)
	} else if err != nil {
		return admin.Replicas{}, err
	}
	defer log.Close()

	var copies []steward.Copy
	for _, s := range log.Streams() {
		stored, err := multiraft.Describe(s)
		if err != nil {
			return admin.Replicas{}, err
		}
		if stored.Group != ident.MetaGroup {
			copies = append(copies, steward.Describe(stored, s.Bytes()))
		}
	}
	nodes, err := feed.StoredNodes(log)
	cluster := meta.Cluster{Nodes: nodes}
	return admin.NewReplicas(copies, cluster.NodeName), err
}
