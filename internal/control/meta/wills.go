package meta

import (
	"regexp"
	"strings"

	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/mqtt"
)

// A Verdict says whether a will's author could publish it, under some version of the users' rights. It needs version.Seventh.
// The metadata's leader adds it to a ClaimWill, so that no pattern is run while an entry is applied.
type Verdict struct {
	_             struct{} `cbor:",toarray"`
	IsAllowed     bool
	AccessVersion uint64
}

// Judged returns a claim with its Verdict.
func (s *State) Judged(c ClaimWill, patterns *auth.Cache) ClaimWill {
	c.Verdict = nil
	w, isDue := s.devices.due[c.Owner]
	if !isDue && s.devices.holds(c.Owner) {
		w.Presence = s.devices.presenceOf(c.Owner)
	}
	if w.Will == nil || !w.Author.IsLocal() || s.Upgrade.Active < version.Seventh {
		return c
	}
	access := s.Access()
	isAllowed := w.isAllowedBy(access, func(p Permission) *auth.Permission {
		compiled, _ := patterns.Permission("", p.Write, "") // Nil allows nothing.
		return compiled
	}, func(p TopicPermission) *auth.Permission {
		compiled, _ := p.Compile(patterns, w.Client.Name, s.Upgrade.Active)
		return compiled
	})
	c.Verdict = &Verdict{IsAllowed: isAllowed, AccessVersion: access.Version}
	return c
}

// isAllowedBy reports whether the will's author still exists, and may publish it.
func (p *Presence) isAllowedBy(a *Access, compile func(Permission) *auth.Permission, compileTopics func(TopicPermission) *auth.Permission) bool {
	for topics := range a.TopicPermissions(p.Author.Name, p.Client.VHost, mqtt.Exchange) {
		if !compileTopics(topics).Allows(auth.Write, string(p.Will.RoutingKey())) {
			return false
		}
	}
	_, exists := a.Current(User{Name: p.Author.Name, Serial: p.Author.Serial})
	permission, _ := a.Permission(p.Author.Name, p.Client.VHost)
	return exists && compile(permission).Allows(auth.Write, mqtt.Exchange)
}

// allows reads the claim's verdict on a will. Its sender tries again if a right may have been taken away since.
func (c ClaimWill) allows(s *State, p *Presence) (bool, *Error) {
	switch {
	case !p.Author.IsLocal():
		return true, nil
	case s.Upgrade.Active < version.Seventh:
		return p.wasAllowedInSixth(s.Access()), nil
	case c.Verdict == nil || c.Verdict.IsAllowed && s.Access().Revoked > c.Verdict.AccessVersion:
		return false, Errorf(Unavailable, "the will must be checked against its author's rights again")
	}
	return c.Verdict.IsAllowed, nil
}

// wasAllowedInSixth is the rule of version.Sixth, whose entries must be applied as they were.
func (p *Presence) wasAllowedInSixth(a *Access) bool {
	compile := func(writePattern string) *auth.Permission {
		compiled, _ := auth.Compile("", writePattern, "")
		return compiled
	}
	return p.isAllowedBy(a, func(patterns Permission) *auth.Permission { return compile(patterns.Write) }, func(topics TopicPermission) *auth.Permission {
		values := []string{"{username}", regexp.QuoteMeta(topics.User), "{vhost}", regexp.QuoteMeta(topics.VHost)}
		if p.Client.Name != "" {
			values = append(values, auth.ClientIDVariable, regexp.QuoteMeta(p.Client.Name))
		}
		return compile(strings.NewReplacer(values...).Replace(topics.Write))
	})
}
