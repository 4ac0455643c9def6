package meta

import (
	"cmp"
	"slices"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/version"
)

// A cluster tests its bounds before it takes an item, and shares their margins among its vhosts. So what it can come to hold depends
// on the order of the items, which a restore does not know. From version.Seventh on, a restore may therefore fill each bound of
// the catalog up to the most that any order can reach. No bound that its source had passed refuses it in a cluster of the same size.

// overshootShare is the part of a bound that allows for the item which passed it.
const overshootShare = 64

// allowance is how far a command may pass a bound with a restore's items.
func (st *step) allowance(limit int64) int64 {
	if !st.isRestoring {
		return 0
	}
	return limit / overshootShare
}

// asRestore lets the command that is being applied use that room, if a restore is open. The caller defers what it returns.
func (s *State) asRestore() (end func()) {
	s.isRestoring = s.Upgrade.Active >= version.Seventh && slices.ContainsFunc(s.Restores, func(r *RestoreRun) bool { return r.Open })
	return func() { s.isRestoring = false }
}

// RestoreRetained brings back some of a vhost's retained messages, in the order of its backup. It passes over those that a restore
// of that backup has had before, since a client may have cleared them. It needs version.Seventh.
//
// Its answer has, as the Ticket, the place of the next message that is wanted. If one found no room, Skipped says why.
type RestoreRetained struct {
	Number uint64
	VHost  string
	// From is the place of the first of the Messages.
	From     uint64
	Messages []amqp.Message
	// KeepsExisting is as in PutRetained.
	KeepsExisting bool
}

// CheckRestoreRetained refuses that command and BringRetained while the cluster has nodes that could not apply them.
func CheckRestoreRetained(active version.Number) *Error {
	if active >= version.Seventh {
		return nil
	}
	return Errorf(Precondition, "this needs cluster version %d. Finalize the upgrade first, with `drover upgrade finalize`", version.Seventh)
}

func (c RestoreRetained) apply(s *State) (Result, *Error) {
	run, err := s.openRestore(c.Number, false)
	if run == nil {
		return Result{}, err
	}
	had := s.retainedBy(run, c.VHost)
	next := had.Overwritten
	if c.KeepsExisting {
		next = had.Offered
	}
	v, err := s.VHosts.vhost(c.VHost)
	if err != nil {
		return Result{Ticket: next, Skipped: []string{err.Text}}, nil
	}
	if c.From > next {
		return Result{Ticket: next}, nil
	}
	defer s.asRestore()()
	result := Result{Changed: true}
	for _, m := range c.Messages[min(next-c.From, uint64(len(c.Messages))):] {
		_, exists := v.retained.messages.Get(m.RoutingKey())
		if exists && !c.KeepsExisting || !exists && next >= had.Offered {
			// The vhost's own bound is left out, since wills can take it past that by any share.
			if err := cmp.Or(CheckRetainedSize(m, s.Upgrade.Active), s.checkRoom(v, c.VHost)); err != nil {
				result.Skipped = []string{err.Text}
				break
			}
			retain(s, v, m)
		}
		next++
	}
	had.Offered, result.Ticket = max(had.Offered, next), next
	if !c.KeepsExisting {
		had.Overwritten = next
	}
	if run.Retained == nil {
		run.Retained = map[string]RetainedProgress{}
	}
	run.Retained[c.VHost] = had
	return result, nil
}

// RetainedProgress counts the first retained messages of a backup's vhost.
type RetainedProgress struct {
	// Offered were stored unless their keys had a message. Overwritten were stored even then.
	Offered, Overwritten uint64
}

// retainedBy returns what a restore need not do again in a vhost.
func (rs *restores) retainedBy(run *RestoreRun, vhost string) RetainedProgress {
	had := run.Retained[vhost]
	for _, r := range rs.Restores {
		if other := r.Retained[vhost]; !run.Again && r.Agrees(run.RestoreScope) {
			had = RetainedProgress{max(had.Offered, other.Offered), max(had.Overwritten, other.Overwritten)}
		}
	}
	return had
}
