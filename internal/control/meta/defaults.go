package meta

import (
	"fmt"

	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/base/version"
)

// IsProtected reports whether the vhost may not be deleted.
func (l VHostLabel) IsProtected() bool { return l.Protected != nil && *l.Protected }

// NeedsThird reports whether the label sets something that cluster version 2 lacks.
func (l VHostLabel) NeedsThird() bool { return l.Defaults != policy.Defaults{} || l.Protected != nil }

// WithoutThird is the label as a release of cluster version 2 reads it.
func (l VHostLabel) WithoutThird() VHostLabel {
	l.Defaults, l.Protected = policy.Defaults{}, nil
	return l
}

// enact makes a vhost follow its new label. The controller then brings the queues' settings up to date, as it does after a change of policy.
func (s *State) enact(v *vhost, old, next VHostLabel, by string) {
	if !next.Defaults.Equal(old.Defaults) {
		v.policies, s.HadPolicies = v.policies.WithDefaults(next.Defaults), true
		s.changes.Policies = append(s.changes.Policies, PolicyChange{VHost: next.Name, All: true})
		s.Audit.note(by, fmt.Sprintf("give vhost %q, by default, %v", next.Name, next.Defaults), nil)
	}
	if next.DefaultQueueType != old.DefaultQueueType && s.Upgrade.Active >= version.Third {
		s.Audit.note(by, fmt.Sprintf("set the default queue type of vhost %q to %s", next.Name, next.DefaultQueueType), nil)
	}
	switch {
	case next.IsProtected() == old.IsProtected():
	case next.IsProtected():
		s.Audit.note(by, fmt.Sprintf("protect vhost %q from deletion", next.Name), nil)
	default:
		s.Audit.note(by, fmt.Sprintf("end the protection of vhost %q from deletion", next.Name), nil)
	}
}

// DefaultType returns the type that an untyped queue would take if a client declared it now, or "" if it would stay untyped.
func (s *State) DefaultType(vhost string) string {
	if s.Upgrade.Active < version.Third {
		return ""
	}
	return s.labels.LabelOf(vhost).DefaultQueueType
}

// Typed returns the declaration with its vhost's default type filled in. The controller calls it before it matches the queue against policies.
func (s *State) Typed(c DeclareQueue) DeclareQueue {
	if declared := c.Declaration(); declared.IsUntyped() && s.Upgrade.Active >= version.Third {
		name := s.DefaultType(c.VHost)
		c.Args, c.DefaultType = declared.WithType(name).Args, &name
	}
	return c
}

// checkType refuses a declaration whose vhost's default type has changed since the controller read it. The declaration is then sent again.
func (s *State) checkType(c DeclareQueue) *Error {
	if c.DefaultType != nil && *c.DefaultType != s.DefaultType(c.VHost) {
		return Errorf(Unavailable, "the default queue type of vhost '%s' changed meanwhile: try again", c.VHost)
	}
	return nil
}
