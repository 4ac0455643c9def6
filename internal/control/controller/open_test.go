package controller_test

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/test/known"
)

func TestANewBindingDoesNotWaitForADeadHolder(t *testing.T) {
	known.Bug(t, "new-binding-waits-for-a-dead-node", "a bind after the death took")
	r := newRig(t, 1, 7, 3)
	r.declare(1)
	holder := r.bystander()
	holder.lease()
	holder.kill()
	r.world.RunFor(2 * time.Second)
	r.bystander().doPromptly("a bind after the death", meta.Bind{Binding: binding("new")})
}
