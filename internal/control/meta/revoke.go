package meta

import "slices"

// revokeAccess is editAccess for a change that may take a right away from somebody.
func (s *State) revokeAccess(edit func(*Access)) {
	s.editAccess(func(a *Access) {
		a.Revoked = a.Version
		edit(a)
	})
}

// accessEditor returns revokeAccess or editAccess.
func (s *State) accessEditor(revokes bool) func(func(*Access)) {
	if revokes {
		return s.revokeAccess
	}
	return s.editAccess
}

// MayRevoke reports whether a command is of a kind that can take a right away.
func MayRevoke(cmd Command) bool {
	switch c := cmd.(type) {
	case PutUser, DeleteUser, PutPermission, DeletePermission, PutTopicPermission, DeleteVHost:
		return true
	case Import:
		return len(c.Definitions.Users)+len(c.Definitions.Permissions)+len(c.Definitions.TopicPermissions) > 0
	}
	return false
}

// Current returns the present record of a user, unless it has been deleted. A later user of the same name is another user.
func (a *Access) Current(u User) (User, bool) {
	if now, exists := a.User(u.Name); exists && now.Serial == u.Serial {
		return now, true
	}
	return User{}, false
}

// HasTags reports whether the user has all of some tags.
func (u User) HasTags(tags []string) bool {
	return !slices.ContainsFunc(tags, func(tag string) bool { return !slices.Contains(u.Tags, tag) })
}
