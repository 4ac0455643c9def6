package node

import (
	"fmt"
	"os"

	"github.com/drover-mq/drover/internal/base/disk"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/feed"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/steward"
	"github.com/drover-mq/drover/internal/raft/multiraft"
	"github.com/drover-mq/drover/internal/raft/wal"
	"github.com/drover-mq/drover/internal/server/admin"
)

// Inspect lists the queue copies in a stopped node's data directory.
func Inspect(dir string) (admin.Replicas, error) {
	if _, err := os.Stat(dir); err != nil {
		return admin.Replicas{}, err
	}
	lock, err := disk.Lock(dir)
	if err != nil {
		return admin.Replicas{}, fmt.Errorf("%w. Stop the node, or ask it for /v1/replicas", err)
	}
	defer lock.Close()
	log, err := wal.OpenReadOnly(disk.OS(dir))
	if err != nil {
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
