package meta

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/drover-mq/drover/internal/amqp/auth"
)

// TopicPermission holds the patterns of the routing keys with which a user may publish
// to a topic exchange, and bind to it. An exchange without one takes any key.
type TopicPermission struct {
	User, VHost, Exchange string
	Write, Read           string
}

// PutTopicPermission adds or replaces a topic permission.
type PutTopicPermission struct {
	Permission TopicPermission
	By         string
}

// DeleteTopicPermissions removes a user's topic permission for an exchange or, if
// Exchange is nil, for all in the vhost.
type DeleteTopicPermissions struct {
	User, VHost string
	Exchange    *string
	By          string
}

func compareTopicPermissions(a, b TopicPermission) int {
	return cmp.Or(cmp.Compare(a.User, b.User), cmp.Compare(a.VHost, b.VHost), cmp.Compare(a.Exchange, b.Exchange))
}

// TopicPermissionsOf returns those of a user in a vhost.
func (a *Access) TopicPermissionsOf(user, vhost string) []TopicPermission {
	all := a.TopicPermissions
	first, _ := slices.BinarySearchFunc(all, TopicPermission{User: user, VHost: vhost}, compareTopicPermissions)
	end := first
	for end < len(all) && all[end].User == user && all[end].VHost == vhost {
		end++
	}
	return all[first:end]
}

func (c PutTopicPermission) apply(s *State) (Result, *Error) {
	p := c.Permission
	if _, err := s.vhost(p.VHost); err != nil {
		return Result{}, err
	}
	if _, ok := s.access.User(p.User); !ok {
		return Result{}, Errorf(NotFound, "no user '%s'", p.User)
	}
	if _, err := auth.Compile("", p.Write, p.Read); err != nil {
		return Result{}, Errorf(Invalid, "%w", err)
	}
	old, _ := find(s.access.TopicPermissions, p, compareTopicPermissions)
	switch {
	case old == p:
		return Result{}, nil
	case len(p.Exchange) > 255:
		return Result{}, Errorf(Invalid, "an exchange's name has at most 255 bytes")
	}
	s.revokeAccess(func(a *Access) { a.TopicPermissions = with(a.TopicPermissions, p, compareTopicPermissions) })
	s.noteAccess(c.By, fmt.Sprintf("set the topic permission of user %q for exchange %q in vhost %q: write %.200q, read %.200q",
		p.User, p.Exchange, p.VHost, p.Write, p.Read))
	return Result{Changed: true}, nil
}

func (c DeleteTopicPermissions) apply(s *State) (Result, *Error) {
	isMeant := func(p TopicPermission) bool {
		return p.User == c.User && p.VHost == c.VHost && (c.Exchange == nil || p.Exchange == *c.Exchange)
	}
	if !slices.ContainsFunc(s.access.TopicPermissions, isMeant) {
		return Result{}, Errorf(NotFound, "user '%s' has no such topic permission in vhost '%s'", c.User, c.VHost)
	}
	s.editAccess(func(a *Access) { a.TopicPermissions = without(a.TopicPermissions, isMeant) })
	s.noteAccess(c.By, fmt.Sprintf("delete topic permissions of user %q in vhost %q", c.User, c.VHost))
	return Result{Changed: true}, nil
}
