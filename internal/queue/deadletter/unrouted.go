package deadletter

// Unroutable is what becomes of a letter that has no route.
type Unroutable uint8

// The possibilities.
const (
	Waits Unroutable = iota
	IsQuarantined
	IsDropped
)

// A letter that has no target is counted once the queue has freed it. Until then another leader could route it again.

// noteUnrouted follows the routing of a letter that will go nowhere.
func (f *Forwarder) noteUnrouted(position uint64) { f.targetless.Add(position) }

// countUnrouted reports the letters that have been freed. If the forwarder ends, it also says whether others will go uncounted.
func (f *Forwarder) countUnrouted(isLast bool) {
	if f.targetless.IsEmpty() || f.source.State().Sealed() {
		return
	}
	before := f.targetless.GetCardinality()
	if f.source.State().Store().LossRevision() == f.basis.lossRevision { // A salvage changes positions.
		f.targetless.RemoveRange(0, f.source.Outflow().Line().HeadFrom)
	}
	left := f.targetless.GetCardinality()
	f.source.Unrouted(int(before-left), !isLast || left == 0)
}
