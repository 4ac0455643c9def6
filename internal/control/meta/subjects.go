package meta

import "slices"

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
	anExchangesLife
	aBinding
)

// Subjects returns what a command sets or deletes by name. Removals of exchanges and bindings have a fence of their own: see removal.go.
func Subjects(cmd Command) []Subject {
	switch c := cmd.(type) {
	case Drain, Undrain, Remove, Admit, SetMaintenance, SetMoves, DeleteSetAside:
		return []Subject{{kind: theNodes}}
	case BeginRestore, EndRestore:
		return []Subject{{kind: theRestores}}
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
		return s.Supersedes(DeleteQueue{Group: c.Group})
	case DeleteQueue:
		if q := s.Record(c.Group); q != nil {
			return []Subject{{aQueue, q.VHost, q.Name}}
		}
	case DeleteExchange:
		return []Subject{{anExchange, c.VHost, c.Name}}
	case Unbind:
		return []Subject{c.Binding.subject()}
	case DeclareExchange:
		if c.Exchange.AutoDelete {
			return []Subject{{anExchangesLife, c.Exchange.VHost, c.Exchange.Name}}
		}
	}
	return nil
}

// Endangers returns the source of a bind. If that is auto-delete, and was declared after the bind was abandoned, it would end with the binding.
func Endangers(cmd Command) []Subject {
	if c, isBind := cmd.(Bind); isBind {
		return []Subject{{anExchangesLife, c.Binding.VHost, c.Binding.Source}}
	}
	return nil
}

// subject may be the same for several bindings, which costs only a round trip.
func (b *Binding) subject() Subject {
	return Subject{aBinding, b.VHost, b.Source + "\n" + b.Destination + "\n" + b.Key}
}
