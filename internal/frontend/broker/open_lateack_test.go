package broker

import (
	"testing"

	"github.com/drover-mq/drover/test/known"
)

// These are also the frames of a worker that has saved a fallback, whose job must not be quarantined.
func TestAJobIsKeptIfOnlyOneOfItsTwoResultsIsSaved(t *testing.T) {
	known.Bug(t, "ack-crosses-its-results-rejection", `amq.quarantine: got \[\]`)
	r := newRig(t)
	r.workSlowly("xr1")
	r.wantQuarantined("1")
}
