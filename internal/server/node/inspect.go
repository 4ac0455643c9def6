package node

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/drover-mq/drover/internal/base/disk"
	"github.com/drover-mq/drover/internal/control/feed"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/steward"
	"github.com/drover-mq/drover/internal/raft/wal"
	"github.com/drover-mq/drover/internal/server/admin"
	"github.com/drover-mq/drover/internal/server/salvage"
)

// lockStopped keeps a node from starting in a directory while it is being read.
func lockStopped(dir string) (io.Closer, error) {
	if _, err := os.Stat(dir); err != nil {
		return nil, err
	}
	lock, err := disk.LockToRead(dir)
	if err != nil {
		return nil, fmt.Errorf("%w. Stop the node, or ask it for /v1/replicas", err)
	}
	return lock, nil
}

// Salvage reads the messages in a stopped node's data directory, or in a set-aside one.
// It tells skip of each cell, or folder of cold files, in which nothing can be read, and goes on with the others.
func Salvage(dir string, filter salvage.Filter, emit func(*salvage.Message) error, skip func(error)) ([]salvage.Tally, error) {
	lock, err := lockStopped(dir)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	dirs, err := cellDirsWithLogs(dir)
	if err != nil {
		return nil, err
	}
	var all []salvage.Tally
	for _, cell := range dirs {
		tallies, err := salvage.Read(disk.OS(cell), 0, filter, emit)
		if errors.Is(err, wal.ErrCorrupt) && len(dirs) > 1 || errors.Is(err, salvage.ErrNoColdFiles) {
			skip(fmt.Errorf("%s: %w", cell, err))
		} else if err != nil {
			return nil, err
		}
		all = append(all, tallies...)
	}
	return all, nil
}

// cellDirsWithLogs leaves out the cells that have yet to make a log, or have just set it aside, unless all have.
func cellDirsWithLogs(dataDir string) ([]string, error) {
	dirs, err := everyCellDir(dataDir)
	dirs = slices.DeleteFunc(dirs, func(dir string) bool { return !wal.Exists(disk.OS(dir)) })
	if len(dirs) == 0 {
		return []string{dataDir}, err
	}
	return dirs, err
}

// Inspect lists the queue copies in a stopped node's data directory, or in a set-aside one.
func Inspect(dir string) (admin.Replicas, error) {
	lock, err := lockStopped(dir)
	if err != nil {
		return admin.Replicas{}, err
	}
	defer lock.Close()
	dirs, err := cellDirsWithLogs(dir)
	if err != nil {
		return admin.Replicas{}, err
	}
	var copies []steward.Copy
	var cluster meta.Cluster
	for _, dir := range dirs {
		held, nodes, err := inspectCell(dir)
		if err != nil {
			return admin.Replicas{}, err
		}
		copies, cluster.Nodes = append(copies, held...), meta.MergeNodes(cluster.Nodes, nodes)
	}
	return admin.NewReplicas(copies, cluster.NodeName), nil
}

// inspectCell returns the copies in one cell's directory, and the nodes that it knows of.
func inspectCell(dir string) (copies []steward.Copy, _ []meta.Node, _ error) {
	log, err := wal.OpenReadOnly(disk.OS(dir))
	if errors.Is(err, wal.ErrCorrupt) {
		return nil, nil, fmt.Errorf("%w, so its copies cannot be listed. --salvage may still find messages", err)
	} else if err != nil {
		return nil, nil, err
	}
	defer log.Close()

	if copies, err = steward.StoredCopies(log); err != nil {
		return nil, nil, err
	}
	nodes, err := feed.StoredNodes(log)
	return copies, nodes, err
}
