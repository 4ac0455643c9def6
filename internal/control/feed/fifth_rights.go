package feed

import "github.com/drover-mq/drover/internal/control/meta"

// updateOf returns the rights that version.Fifth sends whole as an update, or nil for none.
func updateOf(listed *meta.ListedAccess) *meta.RightsUpdate {
	if listed == nil {
		return nil
	}
	return listed.Access().AsUpdate()
}

// accessIn returns the rights that version.Fifth lists in a catalog.
func accessIn(d *meta.Definitions) *meta.Access {
	return meta.ListedAccess{VHosts: d.VHosts, Users: d.Users, Permissions: d.Permissions, Limits: d.Limits, TopicPermissions: d.TopicPermissions}.Access()
}
