package cli

import (
	"testing"

	"github.com/drover-mq/drover/internal/server/admin/admintest"
)

// The third request is the plan's first question.
func TestARollIsNotPlannedByADoubtThatPasses(t *testing.T) {
	c := admintest.New(t, 3, 2, 12)
	sh := scripted(t, c, pass, pass, func() { c.SetDown(true, "n2", "n5") }, pass, func() { c.SetDown(false, "n2", "n5") })
	sh.run("roll --restart true --dry-run").expect(0, "Step 1 of 3: n1, n4")
}

func TestARollThatCouldNeverFinishIsRefused(t *testing.T) {
	c := admintest.New(t, 3, 2, 12)
	sh := scripted(t, c, pass, pass, func() { c.SetDown(true, "n2", "n5") })
	sh.run("roll --restart true --dry-run").expect(exitRefused, "refused: without n1")
}
