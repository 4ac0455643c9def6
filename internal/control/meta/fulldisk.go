package meta

import "github.com/drover-mq/drover/internal/base/health"

// CheckDisk refuses a new queue or exchange that a full disk's bound would refuse once it was applied.
// The leader asks first, since even a refused command takes room in the log.
func (s *State) CheckDisk(cmd Command, full FullDisk) *Error {
	if full.Node == 0 {
		return nil
	}
	var v *vhost
	var exists bool
	switch c := cmd.(type) {
	case DeclareQueue:
		v, exists = s.vhosts[c.VHost], c.Name == QuarantineQueue || s.Lookup(Name{c.VHost, c.Name}) != nil
	case DeclareExchange:
		v = s.vhosts[c.Exchange.VHost]
		_, revision := s.Exchange(Name{c.Exchange.VHost, c.Exchange.Name})
		exists = revision != 0
	}
	if v == nil || exists || s.mayGrow(s.weight.encodedBytes, v.weight.encodedBytes, full.CatalogBytesMax) {
		return nil
	}
	return s.lowOnDisk(full)
}

func (s *State) lowOnDisk(full FullDisk) *Error {
	return Errorf(Precondition, "the cluster has no room for more queues, exchanges, bindings or policies: node %s is low on disk. "+
		"Consume, purge or delete a backlog, or enlarge the disk (%w)", (&Cluster{Nodes: s.nodes}).NodeName(full.Node), health.CatalogDisk)
}
