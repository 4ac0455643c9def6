package multiraft

import "go.etcd.io/raft/v3/raftpb"

// aheadBytesMax bounds what a node's volatile groups have committed and not yet
// synced. Past it they wait for the disk like the others.
const aheadBytesMax = 8 << 20

// commitEarly lets entries that have just been appended commit before their sync,
// and reports whether it did. See Options.Volatile.
//
// It is for a group with no other member, so a crash that takes such entries back
// contradicts no copy. The change that adds a member waits for its sync, and so for
// that of all before it.
func (w *writer) commitEarly(m *raftpb.Message) bool {
	r := w.r
	h := r.host
	isAlone := len(r.members.remotes) == 0 && r.leading && !r.Changing()
	if !isAlone || len(m.Entries) == 0 || len(w.unsynced) > 0 || h.opts.Volatile == nil || !h.opts.Volatile(r.id) {
		return false
	}
	bytes := 0
	for i := range m.Entries {
		if m.Entries[i].Type != raftpb.EntryNormal {
			return false
		}
		bytes += m.Entries[i].Size()
	}
	if h.aheadBytes+bytes > aheadBytesMax {
		return false
	}
	h.aheadBytes += bytes
	h.log.Sync(func() { h.aheadBytes -= bytes })
	w.release(m.Responses)
	return true
}
