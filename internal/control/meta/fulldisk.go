package meta

import "github.com/drover-mq/drover/internal/base/health"

// CheckDisk refuses a new queue, exchange, binding or policy that a full disk's bound would refuse once it was applied.
// The leader asks first, since even a refused command takes room in the log.
func (s *State) CheckDisk(cmd Command, full FullDisk) *Error {
	if full.Node == 0 {
		return nil
	}
	vhost, grows := s.growth(cmd)
	if v := s.VHosts.vhosts[vhost]; v == nil || !grows || s.VHosts.mayGrow(s.VHosts.weight.encodedBytes, v.weight.encodedBytes, full.CatalogBytesMax) {
		return nil
	}
	return s.Nodes.lowOnDisk(full)
}

// CatalogBytes is the size that a FullDisk bounds.
func (t *VHostTable) CatalogBytes() int64 { return t.weight.encodedBytes }

// BytesSavedByPacking is how much less than CatalogBytes a snapshot takes.
func (t *VHostTable) BytesSavedByPacking() int64 {
	return t.CatalogBytes() - t.snapshotWeight(t.weight)
}

// growth reports whether a command would add one of those to a vhost, or enlarge a policy.
func (s *State) growth(cmd Command) (vhost string, grows bool) {
	switch c := cmd.(type) {
	case DeclareQueue:
		return c.VHost, c.Name != QuarantineQueue && s.Queues.Lookup(Name{c.VHost, c.Name}) == nil
	case DeclareExchange:
		return c.Exchange.VHost, s.VHosts.exchange(Name{c.Exchange.VHost, c.Exchange.Name}) == nil
	case Bind:
		v := s.VHosts.vhosts[c.Binding.VHost]
		return c.Binding.VHost, v != nil && v.inbound.serial(c.Binding.id()) == 0
	case PutPolicy:
		_, p, err := s.VHosts.compile(c.Policy)
		old := s.VHosts.Policies(c.Policy.VHost).Get(c.Policy.Name, c.Policy.Operator)
		return c.Policy.VHost, err == nil && (old == nil || outgrows(p, old))
	}
	return "", false
}

func (t *NodeTable) lowOnDisk(full FullDisk) *Error {
	return Errorf(Precondition, "the cluster has no room for more queues, exchanges, bindings or policies: node %s is low on disk. "+
		"Consume, purge or delete a backlog, or enlarge the disk (%w)", (&Cluster{Nodes: t.nodes}).NodeName(full.Node), health.CatalogDisk)
}
