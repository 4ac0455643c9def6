package queuehost

// An account sums up one kind of memory that a node's copies keep. Its bound is shared equally among
// the vhosts that use any, and a vhost's share among its copies. So one vhost cannot use up another's.
//
// It is no fair.Account: a copy must apply what is committed, so nothing can wait before it takes.
type account struct {
	bytes  int64
	vhosts map[string]*vhostUse
}

type vhostUse struct {
	name          string
	bytes, copies int64
}

// A part is one copy's. Its vhost is nil while it has no bytes.
type part struct {
	bytes int64
	vhost *vhostUse
}

// set changes a copy's part.
func (a *account) set(p *part, bytes int64, vhost func() string) {
	if bytes == p.bytes {
		return
	}
	if p.vhost == nil {
		p.vhost = a.join(vhost())
	}
	v, change := p.vhost, bytes-p.bytes
	if a.bytes, v.bytes, p.bytes = a.bytes+change, v.bytes+change, bytes; bytes > 0 {
		return
	}
	if p.vhost, v.copies = nil, v.copies-1; v.copies == 0 {
		delete(a.vhosts, v.name)
	}
}

func (a *account) join(name string) *vhostUse {
	if a.vhosts == nil {
		a.vhosts = map[string]*vhostUse{}
	}
	if a.vhosts[name] == nil {
		a.vhosts[name] = &vhostUse{name: name}
	}
	a.vhosts[name].copies++
	return a.vhosts[name]
}

// isSpent reports whether the account has reached a bound. Zero is none.
func (a *account) isSpent(bound int64) bool { return bound > 0 && a.bytes >= bound }

// isSpentByVHost reports whether it has, and a vhost has an equal share or more. That is nil if it uses none.
func (a *account) isSpentByVHost(v *vhostUse, bound int64) bool {
	return a.isSpent(bound) && v != nil && v.bytes >= bound/int64(len(a.vhosts))
}

// isSpentBy reports whether a part's vhost has, and the part has an equal share of that too.
func (a *account) isSpentBy(p part, bound int64) bool {
	return a.isSpentByVHost(p.vhost, bound) && p.bytes >= bound/int64(len(a.vhosts))/p.vhost.copies
}
