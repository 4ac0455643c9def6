package meta

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
)

// Subject names something that commands make, replace or delete by its name. Such a command can arrive long after its
// client has given up, and would then undo a later one. So the leader fences it: see fence.go in package controller.
type Subject struct {
	kind        subjectKind
	vhost, name string
}

type subjectKind uint8

const (
	// theNodes stands for what operators have asked of all nodes, since a Selection may name a node in several ways.
	theNodes subjectKind = iota
	aVHost
	aUser
	// aPermission includes the user's topic permissions in the vhost.
	aPermission
	aPolicy
	aParameter
	aHold
	theLimits
	theRestores
	aQueue
	anExchange
	// anExchangesLife is touched by the declares of an auto-delete exchange, and anExchangesEnd by all that may take its last binding.
	anExchangesLife
	anExchangesEnd
	aBinding
	// These are MQTT's.
	aClientID
	aRetainedMessage
)

// Subjects returns what a command sets or deletes by name. Removals of exchanges and bindings have a fence of their own: see removal.go.
func Subjects(cmd Command) []Subject {
	switch c := cmd.(type) {
	case Drain, Undrain, Remove, Admit, SetMaintenance, SetMoves, DeleteSetAside:
		return []Subject{{kind: theNodes}}
	case BeginRestore, EndRestore:
		return []Subject{{kind: theRestores}}
	case AttachDevice:
		return []Subject{{aClientID, c.Client.VHost, c.Client.Name}}
	case PutRetained:
		return c.subjects()
	case RestoreRetained:
		return PutRetained{VHost: c.VHost, Messages: c.Messages}.subjects()
	case BringRetained:
		return PutRetained{VHost: c.VHost, Messages: c.Messages}.subjects()
	case PutVHost:
		return inVHosts(aVHost, c.Name)
	case DeleteVHost:
		return inVHosts(aVHost, c.Name)
	case LabelVHost:
		return inVHosts(aVHost, c.Label.Name)
	case PutUser:
		return []Subject{{aUser, "", c.User.Name}}
	case DeleteUser:
		return []Subject{{aUser, "", c.Name}}
	case PutPermission:
		return []Subject{{aPermission, c.Permission.VHost, c.Permission.User}}
	case DeletePermission:
		return []Subject{{aPermission, c.VHost, c.User}}
	case PutTopicPermission:
		return []Subject{{aPermission, c.Permission.VHost, c.Permission.User}}
	case DeleteTopicPermissions:
		return []Subject{{aPermission, c.VHost, c.User}}
	case PutPolicy:
		return []Subject{{aPolicy, c.Policy.VHost, c.Policy.Name}}
	case DeletePolicy:
		return []Subject{{aPolicy, c.VHost, c.Name}}
	case SetLimit:
		return []Subject{{theLimits, c.Limit.Tenant.VHost, c.Limit.Tenant.User}}
	case SetGlobalParameter:
		return []Subject{{aParameter, "", c.Parameter.Name}}
	case BeginImport:
		return subjectsOfEach(c.Claims, func(claim Claim) Command { return ReleaseHold{VHosts: []string{claim.VHost}} })
	case ReleaseHold:
		return inVHosts(aHold, c.VHosts...)
	case Import:
		return c.Definitions.subjects()
	}
	return nil
}

func (d *Definitions) subjects() []Subject {
	return slices.Concat(
		inVHosts(aVHost, d.VHosts...),
		subjectsOfEach(d.VHostLabels, func(l VHostLabel) Command { return LabelVHost{Label: l} }),
		subjectsOfEach(d.GlobalParameters, func(p GlobalParameter) Command { return SetGlobalParameter{Parameter: p} }),
		subjectsOfEach(d.Users, func(u User) Command { return PutUser{User: u} }),
		subjectsOfEach(d.Permissions, func(p Permission) Command { return PutPermission{Permission: p} }),
		subjectsOfEach(d.TopicPermissions, func(p TopicPermission) Command { return PutTopicPermission{Permission: p} }),
		subjectsOfEach(d.Limits, func(l Limit) Command { return SetLimit{Limit: l} }),
		subjectsOfEach(d.Policies, func(p Policy) Command { return PutPolicy{Policy: p} }),
	)
}

func subjectsOfEach[T any](items []T, command func(T) Command) (subjects []Subject) {
	for _, item := range items {
		subjects = append(subjects, Subjects(command(item))...)
	}
	return subjects
}

func inVHosts(kind subjectKind, vhosts ...string) (subjects []Subject) {
	for _, vhost := range vhosts {
		subjects = append(subjects, Subject{kind: kind, vhost: vhost})
	}
	return subjects
}

// WithOwners returns the subject, and the vhost and the user to which it belongs. If one of those is made anew, so is the subject.
func (s Subject) WithOwners() []Subject {
	all := []Subject{s, {kind: aVHost, vhost: s.vhost}}
	if s.kind == aPermission || s.kind == theLimits {
		all = append(all, Subject{kind: aUser, name: s.name})
	}
	return all
}

// Adds returns what a declare or a bind asks for. If that arrived late, it would undo a removal. Two such commands never conflict.
func Adds(cmd Command) []Subject {
	switch c := cmd.(type) {
	case DeclareQueue:
		return []Subject{{aQueue, c.VHost, c.Name}}
	case DeclareExchange:
		return []Subject{{anExchange, c.Exchange.VHost, c.Exchange.Name}}
	case Bind:
		b := c.Binding
		to := Subject{aQueue, b.VHost, b.Destination}
		if b.ToExchange {
			to.kind = anExchange
		}
		return []Subject{b.subject(), {anExchange, b.VHost, b.Source}, to}
	}
	return nil
}

// Supersedes returns the subjects of Adds and Endangers for which a command must outlast any that was abandoned before it.
func (s *State) Supersedes(cmd Command) []Subject {
	switch c := cmd.(type) {
	case ExpectSeal: // The record may have gone by the time of the client's DeleteQueue.
		if q := s.Queues.Record(c.Group); q != nil {
			return []Subject{{aQueue, q.VHost, q.Name}}
		}
	case Forestall:
		return []Subject{c.subject()}
	case DeleteQueue:
		return append(s.aboveQueue(anExchangesEnd, c.Group), s.Supersedes(ExpectSeal{Group: c.Group})...)
	case Abandon:
		return s.aboveQueue(anExchangesEnd, c.Group)
	case DeleteExchange:
		return append(s.VHosts.above(anExchangesEnd, c.VHost, destination{c.Name, true}, chainMax+s.Removals(c)), Subject{anExchange, c.VHost, c.Name})
	case Unbind:
		b := c.Binding
		return append(s.VHosts.above(anExchangesEnd, b.VHost, destination{b.Source, true}, chainMax), b.subject(), Subject{anExchangesEnd, b.VHost, b.Source})
	case DeclareExchange:
		if c.Exchange.AutoDelete {
			return []Subject{{anExchangesLife, c.Exchange.VHost, c.Exchange.Name}}
		}
	}
	return nil
}

// Endangers returns the auto-delete exchanges that a late command could wrongly end, or bring back.
func (s *State) Endangers(cmd Command) []Subject {
	switch c := cmd.(type) {
	case Bind: // A source that was declared since would end with the binding.
		b := c.Binding
		if q := s.Queues.Lookup(Name{b.VHost, b.Destination}); b.ToExchange || q == nil || q.EndsWithItsClients() {
			return []Subject{{anExchangesLife, b.VHost, b.Source}}
		}
	case DeclareExchange:
		if c.Exchange.AutoDelete {
			return []Subject{{anExchangesEnd, c.Exchange.VHost, c.Exchange.Name}}
		}
	case DeleteQueue:
		if !c.Late && !c.Forfeit {
			return s.aboveQueue(anExchangesLife, c.Group)
		}
	case Abandon:
		return s.Endangers(DeleteQueue{Group: c.Group, Late: c.Late})
	}
	return nil
}

// chainMax bounds the bindings between exchanges that are followed for one command.
const chainMax = 1000

func (s *State) aboveQueue(kind subjectKind, g ident.Group) []Subject {
	q := s.Queues.Record(g)
	if q == nil {
		return nil
	}
	return s.VHosts.above(kind, q.VHost, destination{name: q.Name}, chainMax+s.Removals(DeleteQueue{Group: g}))
}

// above returns, in no fixed order, the auto-delete exchanges that could end with a destination.
func (t *VHostTable) above(kind subjectKind, vhost string, start destination, bindingsMax int) (subjects []Subject) {
	v, seen := t.vhosts[vhost], map[string]bool{}
	for level := []destination{start}; v != nil && len(level) > 0; {
		for _, to := range level {
			bindingsMax -= v.inbound.count(to)
		}
		if bindingsMax < 0 {
			break
		}
		var next []destination
		for _, to := range level {
			for id := range v.inbound.all(to) {
				if v.exchanges[id.source].AutoDelete && !seen[id.source] {
					seen[id.source] = true
					subjects, next = append(subjects, Subject{kind, vhost, id.source}), append(next, destination{id.source, true})
				}
			}
		}
		level = next
	}
	return subjects
}

func (Forestall) apply(*State) (Result, *Error) { return Result{}, nil }

func (c Forestall) subject() Subject {
	switch {
	case c.Binding != nil:
		return c.Binding.subject()
	case c.Exchange.Name != "":
		return Subject{anExchange, c.Exchange.VHost, c.Exchange.Name}
	}
	return Subject{aQueue, c.Queue.VHost, c.Queue.Name}
}

// subject may be the same for several bindings, which costs only a round trip.
func (b *Binding) subject() Subject {
	return Subject{aBinding, b.VHost, b.Source + "\n" + b.Destination + "\n" + b.Key}
}
