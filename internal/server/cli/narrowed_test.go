package cli

import (
	"testing"

	"github.com/drover-mq/drover/internal/server/admin/admintest"
)

func TestAPolicyThatIsNarrowedIsSavedWithAWarning(t *testing.T) {
	sh := newShell(t, admintest.New(t, 3, 1, 0).URL(admintest.Administrator))
	sh.run(`policy set p ^q {"max-length":1,"delivery-limit":3}`).expect(0, "Saved", "Warning: the policy applies only to quorum queues")
}
