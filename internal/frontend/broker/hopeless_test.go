package broker

import (
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/test/known"
)

// commitResults has some jobs yield messages of the given sizes for a queue that takes 100 bytes. It returns the jobs that the refusal charges.
func commitResults(t *testing.T, jobs int, sizes ...int) []string {
	r := newRig(t)
	a := newBiller(r, nil, "1", "2", "3")
	a.durable("narrow", amqp.Table{"x-max-length-bytes": 100, "x-overflow": "reject-publish"})
	r.apply(meta.SetLimit{Limit: meta.Limit{Tenant: meta.Tenant{VHost: "/"}, Kind: meta.MaxStoredBytes, Value: 1 << 20}})
	r.settle()
	for range jobs {
		a.bill()
	}
	a.mustGet("in", false)
	for _, size := range sizes {
		a.send("", "narrow", strings.Repeat("x", size))
	}
	wantRefusal(t, a.try(a.TxCommit), "406 had no effect")
	a.Close(nil)
	return r.chargedIn("in")
}

// A limit may be lifted, and a small queue may be deleted. A charge would have dropped good jobs by then.
func TestACommitThatLacksRoomChargesNoJob(t *testing.T) {
	wantStrings(t, "beyond its target's limit", commitResults(t, 1, 101))
	wantStrings(t, "beyond its vhost's limit", commitResults(t, 1, 600<<10, 600<<10))
	wantStrings(t, "with two jobs", commitResults(t, 2, 101))
}

func TestACommitWhoseResultsFitOnlyOneByOneChargesItsJob(t *testing.T) {
	known.Bug(t, "hopeless-batch-blocks-its-queue", "the jobs charged")
	wantStrings(t, "the jobs charged", commitResults(t, 1, 60, 60), "1:1")
}
