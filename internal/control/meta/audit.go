package meta

import (
	"slices"
	"time"
)

const (
	// auditMax bounds the operators' commands that are remembered, and loginsMax the entries
	// about failed logins. They are kept apart, so that a stranger cannot push out the former.
	auditMax  = 5000
	loginsMax = 1000
)

// AuditEntry records an operator's command that changed something, or logins that failed.
type AuditEntry struct {
	Time   time.Time `json:"time"`
	By     string    `json:"by"`
	Action string    `json:"action"`
	Nodes  []string  `json:"nodes,omitempty"`
	// OfAccess says that it tells of users or permissions, which only administrators may read.
	OfAccess bool `json:"-" cbor:"access,omitempty"`
	// OfReadmission says that it tells of a queue that was taken back. See Readmit.
	OfReadmission bool `json:"-" cbor:"readmission,omitempty"`
}

// AuditLog is the part of the State that has those entries, oldest first.
type AuditLog struct {
	step          *step
	audit, logins []AuditEntry
}

// NoteLogins adds a node's failed logins to the audit list.
type NoteLogins struct{ Entries []AuditEntry }

func (c NoteLogins) apply(s *State) (Result, *Error) {
	for _, e := range c.Entries {
		e.Time = s.now
		s.Audit.logins = append(s.Audit.logins[max(0, len(s.Audit.logins)+1-loginsMax):], e)
	}
	return Result{Changed: true}, nil
}

func (l *AuditLog) note(by, action string, nodes []string) {
	l.record(AuditEntry{Time: l.step.now, By: by, Action: action, Nodes: nodes})
}

func (l *AuditLog) record(e AuditEntry) {
	l.audit = append(l.audit[max(0, len(l.audit)+1-auditMax):], e)
	l.step.changes.Audit = append(l.step.changes.Audit, e)
}

// All returns the latest operators' commands and failed logins, oldest first.
func (l *AuditLog) All() []AuditEntry {
	all := slices.Concat(l.audit, l.logins)
	if len(l.logins) > 0 {
		slices.SortStableFunc(all, func(a, b AuditEntry) int { return a.Time.Compare(b.Time) })
	}
	return all
}

// ReadmittedSince counts the queues that were taken back after a time, as far as the audit list remembers.
func (l *AuditLog) ReadmittedSince(t time.Time) (count int) {
	for _, e := range slices.Backward(l.audit) {
		if e.Time.Before(t) {
			break
		}
		if e.OfReadmission {
			count++
		}
	}
	return count
}
