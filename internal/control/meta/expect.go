package meta

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
)

// Expected makes a command conditional on the record that it would replace or delete. It is Absent, Present,
// or the record's Fingerprint. The zero value is no condition. Any other needs version.Third.
type Expected string

// The conditions that are not fingerprints.
const (
	Absent  Expected = "absent"
	Present Expected = "present"
)

// A fingerprint changes whenever a record's content does. It must be the same on every node and in every release.
func fingerprint(fields ...string) Expected {
	sum := sha256.Sum256(fmt.Appendf(nil, "%+q", fields))
	return Expected(base64.RawURLEncoding.EncodeToString(sum[:18]))
}

// Fingerprint identifies the user's content, and tells it from an earlier one of the same name.
func (u User) Fingerprint() Expected {
	return fingerprint(append([]string{u.Name, u.PasswordHash, fmt.Sprint(u.Serial)}, u.Tags...)...)
}

// Fingerprint identifies the permission's content.
func (p Permission) Fingerprint() Expected {
	return fingerprint(p.User, p.VHost, p.Configure, p.Write, p.Read)
}

// Fingerprint identifies the policy's content.
func (p Policy) Fingerprint() Expected {
	definition, _ := p.Definition.MarshalBinary() // A stored table always encodes.
	return fingerprint(p.VHost, p.Name, p.Pattern, p.ApplyTo, fmt.Sprint(p.Priority), string(definition))
}

// Fingerprint tells the queue from any other of the same name.
func (q *Queue) Fingerprint() Expected { return fingerprint(fmt.Sprint(uint64(q.Group))) }

// Fingerprint identifies the exchange's declaration, and the queue of its delayed messages.
func (e Exchange) Fingerprint() Expected {
	args, _ := e.Args.MarshalBinary() // A stored table always encodes.
	return fingerprint(e.Type, fmt.Sprint(e.Durable, e.AutoDelete, e.Internal, uint64(e.DelayQueue)), string(args))
}

// FingerprintOf tells a vhost from any other of the same name.
func (d *Definitions) FingerprintOf(vhost string) Expected {
	return fingerprint(vhost, fmt.Sprint(d.VHostIDs[vhost]))
}

// CheckFound checks the condition against something that exists, and has the given fingerprint.
func (e Expected) CheckFound(what string, now Expected) *Error {
	return e.check(what, true, func() Expected { return now })
}

// check refuses a change unless its record, which what names for people, is as expected.
func (e Expected) check(what string, exists bool, now func() Expected) *Error {
	switch {
	case e == "", e == Absent && !exists, e == Present && exists:
		return nil
	case e == Absent:
		return Errorf(Unexpected, "%s exists already, and was left as it is", what)
	case !exists:
		return Errorf(Unexpected, "%s no longer exists", what)
	case now() != e:
		return Errorf(Unexpected, "%s has changed since it was read, and was left as it is", what)
	}
	return nil
}

// CheckUser checks the condition against a user.
func (e Expected) CheckUser(a *Access, name string) *Error {
	u, exists := a.User(name)
	return e.check(fmt.Sprintf("user '%s'", name), exists, u.Fingerprint)
}

// CheckPermission checks the condition against a permission.
func (e Expected) CheckPermission(a *Access, user, vhost string) *Error {
	p, exists := a.Permission(user, vhost)
	return e.check(fmt.Sprintf("the permission of user '%s' in vhost '%s'", user, vhost), exists, p.Fingerprint)
}

// CheckPolicy checks the condition against a policy. One that does not exist needs only its names.
func (e Expected) CheckPolicy(p Policy, exists bool) *Error {
	return e.check(fmt.Sprintf("%s '%s' in vhost '%s'", kindOfPolicy(p.Operator), p.Name, p.VHost), exists, p.Fingerprint)
}

// SeenQueue is a condition that a name still means the queue which a node has cached, and that the same connection may use it.
// It spares the node a lookup before its command. It needs version.Third.
type SeenQueue struct {
	Group ident.Group `cbor:"1,keyasint"`
	Owner Owner       `cbor:"2,keyasint,omitzero"`
}

// Seen returns the condition that holds for as long as the queue has its name and its owner.
func (q *Queue) Seen() SeenQueue { return SeenQueue{q.Group, q.Owner} }

// checkSeen may also refuse a queue whose seal may be on its way. The node must then ask that queue itself.
func (t *QueueTable) checkSeen(seen SeenQueue, name Name, mindsDeleters bool) *Error {
	if seen.Group == 0 {
		return nil
	}
	if q := t.Lookup(name); q == nil || q.HasEnded() || q.Seen() != seen || mindsDeleters && q.Deleters > 0 {
		return Errorf(Unexpected, "queue '%s' in vhost '%s' has changed since it was read", name.Name, name.VHost)
	}
	return nil
}

// checkCondition ignores a command's condition under an older version, as the binaries of that version do.
func (s *State) checkCondition(cmd Command) *Error {
	if s.Upgrade.Active < version.Third {
		return nil
	}
	if err := s.devices.checkHolder(cmd); err != nil {
		return err
	}
	switch c := cmd.(type) {
	case Bind:
		return s.Queues.checkSeen(c.If, Name{c.Binding.VHost, c.Binding.Destination}, s.Upgrade.Active >= version.Seventh)
	case DeleteExchange:
		if x := s.VHosts.exchange(Name{c.VHost, c.Name}); x != nil && s.Upgrade.Active >= version.Fourth {
			return c.If.check("exchange '"+c.Name+"'", true, x.Fingerprint)
		}
	case PutPolicy:
		return s.VHosts.checkPolicy(c.If, c.Policy.VHost, c.Policy.Name, c.Policy.Operator)
	case DeletePolicy:
		return s.VHosts.checkPolicy(c.If, c.VHost, c.Name, c.Operator)
	}
	return s.rights.checkCondition(cmd)
}

func (t *VHostTable) checkPolicy(e Expected, vhost, name string, operator bool) *Error {
	if p := t.Policies(vhost).Get(name, operator); p != nil {
		return e.CheckPolicy(policyRecord(vhost, p), true)
	}
	return e.CheckPolicy(Policy{VHost: vhost, Name: name, Operator: operator}, false)
}
