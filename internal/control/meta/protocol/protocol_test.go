package protocol

import (
	"reflect"
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/reconcile"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/raft/member"
)

var leaderReport = meta.Report{
	Group: 2, Replica: 3, Revision: 4, Leading: true, Term: 5, Config: member.Initial([]ident.Node{6, 7}),
	Moving: true, Reason: reconcile.TargetDown, ReasonNode: 8, Bytes: 9, BytesLeft: 10, Sealed: true, Behind: []ident.Node{7},
	Stats: queue.Stats{Ready: 1, Unacked: 2, Consumers: 3, Dead: 4, Bytes: 5, Published: 6, Delivered: 7, OldestUnixMillis: 8},
}

func TestReportRoundTrip(t *testing.T) {
	if got := ReadReport(wire.NewReader(AppendReport(nil, &leaderReport))); !reflect.DeepEqual(got, leaderReport) {
		t.Errorf("got %+v", got)
	}
	ending := leaderReport
	ending.Unattended, ending.Stats.Consumers, ending.Stats.StrandedBytes = true, 0, 7
	if got := ReadReport(wire.NewReader(AppendReport(nil, &ending))); !reflect.DeepEqual(got, ending) {
		t.Errorf("got %+v", got)
	}
	follower := leaderReport
	follower.Leading = false
	if b := AppendReport(nil, &follower); len(b) != 4 {
		t.Errorf("a follower's report takes %d bytes", len(b))
	}
}

func FuzzDecode(f *testing.F) {
	report := AppendReport(nil, &leaderReport)
	f.Add(report)
	f.Add(meta.Encode(ToController{Reports: &Reports{Groups: report}, Request: &Request{Op: Do}}))
	f.Add(meta.Encode(ToFeed{Update: &Update{Records: [][]byte{{1}}, Removed: []Removal{{Config: leaderReport.Config}}}}))
	f.Fuzz(func(t *testing.T, b []byte) {
		ReadReport(wire.NewReader(b))
		for _, v := range []any{new(ToFeed), new(ToController), new(ClusterChange), new(Grant), new(meta.Entry)} {
			_ = meta.Decode(b, v)
		}
	})
}
