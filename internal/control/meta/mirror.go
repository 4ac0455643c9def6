package meta

import "sync"

// Mirror is a machine's copy of the Access, which its cells share. The zero value is empty, and any goroutine may use it.
//
// It takes updates from any source and in any order, and does not go back to an earlier version.
// The exception is an answer of the latest leader, which shows that the copy is from another history.
type Mirror struct {
	mu      sync.Mutex
	current *Access
	// draft is set while all rows are fetched. It lacks those from next on, and current stays in force meanwhile.
	draft *Access
	next  string
	// revoked and term are the highest that an update has named.
	revoked, term uint64
}

// Access returns the rights in force. IsOutdated says that they are known to lack a revocation.
func (m *Mirror) Access() (_ *Access, isOutdated bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.inForce(), m.inForce().Version < m.revoked
}

func (m *Mirror) inForce() *Access {
	if m.current == nil {
		m.current = new(Access)
	}
	return m.current
}

// Query returns what to ask for next. IsFetching says that all rows are being fetched.
func (m *Mirror) Query() (_ RightsQuery, isFetching bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.query(), m.draft != nil
}

func (m *Mirror) query() RightsQuery {
	if m.draft != nil {
		return RightsQuery{Version: m.draft.Version, Next: m.next}
	}
	return RightsQuery{Version: m.inForce().Version}
}

// Take uses an update if it can, and reports whether it did. Term is that of the leader that sent it, or zero if another node did.
func (m *Mirror) Take(u *RightsUpdate, term uint64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !u.Change.Rows.IsValid() || !u.Page.IsValid() {
		return false
	}
	m.revoked, m.term = max(m.revoked, u.Revoked), max(m.term, term)
	if isDisproved := u.Asked == m.query() && u.Version < m.inForce().Version && term != 0 && term == m.term; isDisproved {
		m.current, m.revoked = new(Access), u.Revoked
		m.draft, m.next = &Access{Version: u.Asked.Version}, u.Asked.Next // So the update is taken as an answer.
	}
	base := m.baseFor(u)
	if base == nil {
		return false
	}
	if u.Anew || u.Version > base.Version {
		base = base.changed(u.Change, u.Version, u.Revoked)
	}
	if u.Anew || u.Page != "" {
		base = &Access{base.Version, base.Revoked, base.VHostLists, base.table.With(u.Page), history{}}
	}
	switch {
	case u.Next != "":
		m.draft, m.next = base, u.Next
		if !m.current.HasUsers() && u.Change.Lists != nil { // Only logins need to wait for the rest.
			m.current = &Access{VHostLists: base.VHostLists}
		}
	case base.table.Sum() != u.Sum: // Two histories have used the same version.
		m.draft, m.next = new(Access), ""
	default:
		m.current, m.draft, m.next = base, nil, ""
	}
	return true
}

// baseFor returns the Access that an update leads on from, or nil if it is of no use.
func (m *Mirror) baseFor(u *RightsUpdate) *Access {
	isAnswer, held := u.Asked == m.query(), m.inForce().Version
	switch {
	case m.draft != nil && !isAnswer: // Else a page could be outdated by the time it came, again and again.
		return nil
	case m.draft != nil && !u.Anew:
		return m.draft
	case !u.Anew:
		if u.Asked.Next != "" || u.Asked.Version > held || u.Version < held {
			return nil
		}
		return m.current
	case isAnswer && u.Version >= held, u.Next == "" && u.Version > held:
		return new(Access)
	}
	return nil
}
