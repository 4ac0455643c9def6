package meta

import "slices"

// Subject names something that operators' commands replace or delete by its name. Such a command can arrive long after its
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
)

// Subjects returns what a command sets or deletes by name. Exchanges and bindings have a fence of their own: see removal.go.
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

// IsFenced reports whether a command replaces or deletes something by its name. It must not be sent once its client has gone.
func IsFenced(cmd Command) bool {
	_, isRemoval := cmd.(removal)
	return isRemoval || len(Subjects(cmd)) > 0
}
