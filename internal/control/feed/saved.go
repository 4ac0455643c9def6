package feed

import (
	"reflect"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/meta/protocol"
)

const (
	storeKey = "feed/cluster"
	// savePeriod keeps a thousand joins from writing the node table a thousand times.
	savePeriod = time.Second
)

// A saver keeps on disk what the next run needs before it hears the metadata: the nodes, and the operators.
// Those may have to log in to a cluster whose metadata is down.
type saver struct {
	loop  loop.Loop
	store Store
	// onSynced is called when enforced has grown by a sync.
	onSynced func()

	latest    *meta.Cluster
	operators []meta.User // as last written
	timer     *loop.Timer
	// enforced is the version of the rights that the node would also go by after a crash, as far as they revoke.
	enforced uint64
	syncs    int // under way
}

// note takes each new Cluster.
func (s *saver) note(next *meta.Cluster) {
	old := s.latest
	s.latest = next
	hasRevocation := old == nil || old.Revoked != next.Revoked
	switch {
	case hasRevocation && !s.hasOperatorsOf(next):
		s.save()
		s.syncs++
		s.store.Sync(func() {
			s.syncs--
			s.advance()
			s.onSynced()
		})
	case old == nil || !slices.Equal(old.Voters, next.Voters) || old.HasUsers() != next.HasUsers():
		s.save() // The voters are how the next run finds the cluster.
	case !s.timer.Pending():
		s.timer = s.loop.After(savePeriod, s.save)
	}
	s.advance()
}

func (s *saver) advance() {
	if s.syncs == 0 {
		s.enforced = s.latest.Version
	}
}

func (s *saver) hasOperatorsOf(c *meta.Cluster) bool {
	operators, _ := c.KnownOperators()
	return reflect.DeepEqual(s.operators, operators)
}

func (s *saver) save() {
	s.timer.Stop()
	c := s.latest
	operators, version := c.KnownOperators()
	s.operators = operators
	s.store.Put(storeKey, meta.Encode(protocol.ClusterChange{
		ID: c.ID, Nodes: c.Nodes, Voters: c.Voters, Moves: c.Moves, Upgrade: c.Upgrade, Earmarks: c.Earmarks,
		Access: &meta.ListedAccess{Users: operators}, OperatorsVersion: version,
	}))
}

func load(store interface{ Get(key string) []byte }) (saved protocol.ClusterChange, err error) {
	if b := store.Get(storeKey); b != nil {
		err = meta.Decode(b, &saved)
	}
	return saved, err
}

// StoredNodes returns the node table that a Client last saved, in order of ID.
func StoredNodes(store interface{ Get(key string) []byte }) ([]meta.Node, error) {
	saved, err := load(store)
	return saved.Nodes, err
}
