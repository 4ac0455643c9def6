package quota

import (
	"testing"

	"github.com/drover-mq/drover/internal/base/loop/virtual"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/uplink"
)

type silentMetadata struct{ uplink.Metadata }

func (silentMetadata) Census([]meta.Usage, func([]meta.Usage, error)) {}

type waiter struct{ unblocked int }

func (*waiter) MayAdvance() bool { return false }
func (w *waiter) Unblock()       { w.unblocked++ }

func TestWhatIsOnItsWayFillsAVHostUntilItIsRefunded(t *testing.T) {
	changes := 0
	ts := New(uplink.New(virtual.NewWorld(1).NewLoop(), nil, silentMetadata{}, nil, 1<<20), nil, 0, nil, func(*Tenant) { changes++ })
	vhost := ts.Join("/", "guest").VHost
	ts.SetLimits(meta.ListedAccess{Limits: []meta.Limit{{Tenant: vhost.Tenant, Kind: meta.MaxStoredBytes, Value: 1000}}}.Access())
	ts.Charge(vhost, SizeOf(333, 3))
	if why := ts.WhyBlocked(vhost); why != "" {
		t.Fatalf("at 999 bytes: %s", why)
	}
	var w waiter
	ts.Charge(vhost, SizeOf(1, 1))
	vhost.Block(&w)
	if ts.WhyBlocked(vhost) == "" || changes != 1 {
		t.Fatalf("at 1000 bytes it is not blocked, or has said so %d times", changes)
	}
	ts.Refund(vhost, SizeOf(1, 1))
	if ts.WhyBlocked(vhost) != "" || changes != 2 || w.unblocked != 1 {
		t.Errorf("after the refund, %d changes and %d wakes", changes, w.unblocked)
	}
}
