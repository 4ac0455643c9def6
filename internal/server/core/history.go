package core

import (
	"errors"
	"fmt"
	"strings"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta/protocol"
	"github.com/drover-mq/drover/internal/raft/member"
)

// A disproof is kept in the name of the directory that it caused to be set aside. So it is saved in the
// same step as the files are moved, and lasts until an operator removes them.
const (
	disproofPrefix = "-disproved-"
	disproofFormat = "%x-%x" // the cluster, and the member
)

// disproved is the ErrUntrustedDisk of a node whose metadata is a second history.
type disproved protocol.Disproof

func (d disproved) Error() string {
	return ErrUntrustedDisk.Error() + ": it has served with metadata from before other nodes joined"
}

func (d disproved) Unwrap() error { return ErrUntrustedDisk }

func (d disproved) suffix() string {
	return disproofPrefix + fmt.Sprintf(disproofFormat, uint64(d.Cluster), uint64(d.Member))
}

// admits stops a node whose metadata is a second history. Even its queues' IDs may be those of others,
// so none of its copies can stay. Where nothing shows which history is the second, the registrar has publishers wait.
func (c *Core) admits(n ident.Node, knewLostRun bool) bool {
	if c.controller.IsDisprovedBy(n, knewLostRun) {
		c.config.OnFatal(disproved{Cluster: c.Mesh.Cluster(), Member: n})
		return false
	}
	if c.Registrar != nil {
		c.Registrar.Waits.Met(n)
	}
	return true
}

// shuns makes a further cell ignore a member that may be about to disprove its first cell's metadata, and with it this cell's queues.
// The conditions are those of Controller.IsDisprovedBy. A member that has only just joined is soon in the feed.
func (c *Core) shuns(n ident.Node, knewLostRun bool) bool {
	if c.config.Cell == ident.FirstCell || !c.Feed.Synced() {
		return false
	}
	cluster := c.Feed.Cluster()
	if wouldKnow := knewLostRun || len(cluster.Voters) == 1 && c.Feed.Connected(); !wouldKnow {
		return false
	}
	_, known := cluster.Node(n)
	return !known && !n.IsSibling(c.Mesh.Self()) && member.Era(c.Feed.HighestTerm()) == 0
}

// CondemnsMachine reports whether the error of a first cell means that the files of all its siblings must be set aside too.
func CondemnsMachine(err error) bool { return errors.As(err, new(disproved)) }

// disproofs are those that ended the node's earlier disks.
func (k *asideKeeper) disproofs() (found []protocol.Disproof) {
	for _, a := range k.list {
		var d protocol.Disproof
		_, rest, _ := strings.Cut(a.Name, disproofPrefix)
		if _, err := fmt.Sscanf(rest, disproofFormat, &d.Cluster, &d.Member); err == nil {
			found = append(found, d)
		}
	}
	return found
}
