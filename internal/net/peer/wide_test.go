package peer_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/net/peer"
)

// Its last heartbeat may be older than the ordinary patience.
func TestAPeerThatWasWatchedWidelyHasTimeToAnswerAnOrdinaryWatch(t *testing.T) {
	for offset := time.Duration(0); offset < 2*time.Second; offset += 50 * time.Millisecond {
		w, nodes := group(2, 0)
		a, b := nodes[0], nodes[1]
		for i := range ident.Node(600) {
			a.Learn(1000+i, fmt.Sprint("other", i))
			b.Learn(1000+i, fmt.Sprint("other", i))
		}
		a.WatchWidely(b.Self())
		b.WatchWidely(a.Self())
		w.RunFor(5*time.Second + offset)
		a.Watch(b.Self())
		if w.RunFor(2 * time.Second); slices.Contains(a.events, peer.Down) {
			t.Fatalf("offset %v: it was taken for dead", offset)
		}
	}
}
