package meta

import "github.com/drover-mq/drover/internal/base/health"

// CheckDisk refuses a new queue, exchange, binding or policy that a full disk's bound would refuse once it was applied.
// The leader asks first, since even a refused command takes room in the log.
func (s *State) CheckDisk(cmd Command, full FullDisk) *Error {
	if full.Node == 0 {
		return nil
	}
	vhost, grows := s.growth(cmd)
	if v := s.vhosts[vhost]; v == nil || !grows || s.mayGrow(s.weight.encodedBytes, v.weight.encodedBytes, full.CatalogBytesMax) {
		return nil
	}
	return s.lowOnDisk(full)
}

// CatalogBytes is the size that a FullDisk bounds.
func (t *vhostTable) CatalogBytes() int64 { return t.weight.encodedBytes }

// BytesSavedByPacking is how much less than CatalogBytes a snapshot takes.
func (s *State) BytesSavedByPacking() int64 { return s.CatalogBytes() - s.snapshotWeight(s.weight) }

// growth reports whether a command would add one of those to a vhost, or enlarge a policy.
func (s *State) growth(cmd Command) (vhost string, grows bool) {
	switch c := cmd.(type) {
	case DeclareQueue:
		return c.VHost, c.Name != QuarantineQueue && s.Lookup(Name{c.VHost, c.Name}) == nil
	case DeclareExchange:
		return c.Exchange.VHost, s.exchange(Name{c.Exchange.VHost, c.Exchange.Name}) == nil
	case Bind:
		v := s.vhosts[c.Binding.VHost]
		return c.Binding.VHost, v != nil && v.inbound.serial(c.Binding.id()) == 0
	case PutPolicy:
		_, p, err := s.compile(c.Policy)
		old := s.Policies(c.Policy.VHost).Get(c.Policy.Name, c.Policy.Operator)
		return c.Policy.VHost, err == nil && (old == nil || outgrows(p, old))
	}
	return "", false
}

func (s *State) lowOnDisk(full FullDisk) *Error {
	return Errorf(Precondition, "the cluster has no room for more queues, exchanges, bindings or policies: node %s is low on disk. "+
		"Consume, purge or delete a backlog, or enlarge the disk (%w)", (&Cluster{Nodes: s.nodes}).NodeName(full.Node), health.CatalogDisk)
}
