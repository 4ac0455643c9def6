package migrate

import (
	"context"
	"slices"

	"github.com/drover-mq/drover/internal/server/admin/rabbit"
)

// noteIdleSkip says so if Config.Skip matches nothing, since the messages that it was meant to leave are then moved.
func (j *Job) noteIdleSkip(context.Context) error {
	if j.Skip == nil {
		return nil
	}
	all := slices.Clone(j.listed)
	for _, v := range j.source.items("vhosts") {
		all = append(all, listed{VHost: v.text("name"), Name: retainedName})
	}
	for _, x := range j.source.items("exchanges") {
		if x.text("type") == "x-delayed-message" {
			all = append(all, listed{VHost: x.text("vhost"), Name: rabbit.DelayQueuePrefix + x.text("name")})
		}
	}
	if !slices.ContainsFunc(all, func(l listed) bool { return j.Skip.MatchString(l.path()) }) {
		j.note("--skip matches no queue that the source lists. It is a regular expression for VHOST/NAME, which is /NAME in the vhost /.")
	}
	return nil
}
