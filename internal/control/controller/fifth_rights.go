package controller

import (
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
)

// listsAccess reports whether the nodes are still sent all rights with each change.
func (t *term) listsAccess() bool { return t.state.Upgrade.Active < version.Sixth }

// listedAccess is nil unless they are.
func (t *term) listedAccess() *meta.ListedAccess {
	if !t.listsAccess() {
		return nil
	}
	return t.state.Access().Listed()
}
