package deadletter

import (
	"fmt"
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/queue"
)

// Of five letters, four are routed to two queues. One has had two, and the first of a further parcel. The other has had the first of its parcel.
func TestProgressSaysWhoHasHadEachLetter(t *testing.T) {
	p := newPlan()
	fast, slow := p.cursor(Target{Name: "fast", Group: 7}), p.cursor(Target{Name: "slow", Group: 8})
	p.next, fast.parcel, slow.parcel = 4, []uint64{2, 3}, []uint64{0, 1}
	p.hadBy("fast").AddRange(0, 2)
	slow.owed.AddRange(2, 4)
	_, record := p.amend(0)
	var publishes []byte
	for range 5 {
		publishes = (&queue.Command{Verb: queue.Publish, Data: []byte("m")}).Append(publishes)
	}
	var q queue.Queue
	err := q.Apply(1, queue.EncodeEntry(1, []queue.Op{
		{Kind: queue.Configure, Settings: &queue.Settings{DeadLetter: true, MaxLength: queue.LimitOf(0)}},
		{Kind: queue.Batch, Gateway: 1, First: 1, Commands: publishes}, {Kind: queue.Amend, Commands: record},
	}))
	progress := ProgressOf(q.Store().Outflow(queue.DeadLine), func(ident.Group, queue.Round) uint64 { return 1 })
	got := fmt.Sprint(progress.Finished())
	for nth := range 5 {
		got += "; " + fmt.Sprint(progress.Of(nth))
	}
	if err != nil || got != "1; true []; false [fast]; false [fast]; false []; false []" {
		t.Error(got, err)
	}
}
