// Package auth decides who a client is and what it may do.
//
// A password is stored as a self-describing string: bcrypt for those set here,
// and RabbitMQ's salted digests for those imported from a definitions file. A
// Verifier checks passwords against them, cheaply when it has seen the login
// before. A Role says what a user may do over HTTP, and a Permission what it
// may do to the queues and exchanges of one vhost. A Token gives both to
// a user of single sign-on, who has no record in the cluster.
//
// Hashing takes tens of milliseconds, so HashPassword and Verify must not be
// called on the loop. Everything here is safe for concurrent use.
package auth

import (
	"fmt"
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/amqp/pattern"
)

// Role is what a user may do over HTTP. A greater role includes the lesser.
type Role uint8

const (
	None          Role = iota // AMQP only
	Management                // may see its own vhosts under /api/
	Monitoring                // may read
	Administrator             // may do anything
)

// RoleOf reads RabbitMQ's user tags.
func RoleOf(tags []string) Role {
	switch {
	case slices.Contains(tags, "administrator"):
		return Administrator
	case slices.Contains(tags, "monitoring"):
		return Monitoring
	case MayManage(tags):
		return Management
	}
	return None
}

// MayManage reports whether a user may do over HTTP what its permissions let it do over AMQP.
func MayManage(tags []string) bool {
	return slices.Contains(tags, "management") || MayMakePolicies(tags)
}

// MayMakePolicies reports whether a user may set the policies of its own vhosts.
func MayMakePolicies(tags []string) bool { return slices.Contains(tags, "policymaker") }

// MayImpersonate reports whether a user may publish with another's name as user-id.
func MayImpersonate(tags []string) bool { return slices.Contains(tags, "impersonator") }

// Access is a way of using a queue or an exchange.
type Access uint8

const (
	Configure Access = iota // declare it, delete it
	Write                   // publish to an exchange, be the destination of a binding
	Read                    // consume or purge a queue, be the source of a binding
)

func (a Access) String() string { return [...]string{"configure", "write", "read"}[a] }

// Permission is a user's three patterns in one vhost. Nil allows nothing.
type Permission struct {
	patterns [3]matcher // by Access; nil allows nothing
}

// A matcher is a local user's regular expression, or the wildcard patterns of a token's scopes.
type matcher interface {
	Matches(name string) bool
	// MatchesAll may miss an unusual way to say so.
	MatchesAll() bool
	Effort(name string) int
	// String is a regular expression for the same names.
	String() string
}

// Compile reads the patterns as RabbitMQ does: one may match anywhere in a
// name, and an empty one matches nothing. Package pattern has the syntax.
func Compile(configure, write, read string) (*Permission, error) {
	p := new(Permission)
	for a, text := range [...]string{Configure: configure, Write: write, Read: read} {
		if text == "" {
			continue
		}
		compiled, err := pattern.Compile(text)
		if err != nil {
			return nil, fmt.Errorf("%s pattern: %w", Access(a), err)
		}
		p.patterns[a] = compiled
	}
	return p, nil
}

// Allows reports whether the named queue or exchange may be used that way.
// The default exchange goes by the name "amq.default".
func (p *Permission) Allows(a Access, name string) bool {
	return p.HasPattern(a) && p.patterns[a].Matches(name)
}

// AllowsAll reports whether every name is known to be allowed.
func (p *Permission) AllowsAll(a Access) bool { return p.HasPattern(a) && p.patterns[a].MatchesAll() }

// Covers reports whether every name that a regular expression matches is known to be allowed. It is too slow for the loop.
func (p *Permission) Covers(a Access, expression string) bool {
	if p.AllowsAll(a) || !p.HasPattern(a) {
		return p.HasPattern(a)
	}
	if compiled, err := pattern.Compile(expression); err == nil {
		if name, isOne := compiled.Only(); isOne {
			return p.Allows(a, name)
		}
	}
	return pattern.Covers(p.patterns[a].String(), expression)
}

// HasTopicWildcard reports whether a name could be a pattern if it became part of a binding's key.
func HasTopicWildcard(name string) bool {
	return slices.ContainsFunc(strings.Split(name, "."), func(word string) bool { return word == "#" || word == "*" })
}

// HasPattern reports whether any name might be allowed.
func (p *Permission) HasPattern(a Access) bool { return p != nil && p.patterns[a] != nil }

// Effort is what Allows costs, as pattern.Pattern estimates it.
func (p *Permission) Effort(a Access, name string) int {
	if !p.HasPattern(a) {
		return 0
	}
	return p.patterns[a].Effort(name)
}
