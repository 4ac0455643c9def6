package core

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/net/peer"
)

// A power cut can take the catalog of a recent segment, and then one damaged file is enough for such a loss.
func TestABlackoutThatCostsOneNodeTheSegmentWithItsIdentityNeedsNoOperator(t *testing.T) {
	for _, consumedRounds := range []int{0, 12} { // Old segments are freed, and what is live in them is copied.
		eachSeed(t, 3, func(r *rig) {
			r.keepBacklogsInTheLog()
			padding := strings.Repeat("x", 4<<10)
			busy := r.client(r.nodes[0], r.declare(r.nodes[0], "busy"))
			busy.consume()
			for round := range consumedRounds {
				busy.publish(numbered(fmt.Sprint(padding, round), 10)...)
				busy.ackAll()
				busy.got = nil
			}
			bodies := numbered(padding, 40)
			q := r.backlog(bodies)
			n := r.nodes[2]
			id, identity := n.Mesh.Self(), n.Log.Get(peer.IdentityKey)
			r.crash(r.nodes...)

			first := slices.MinFunc(slices.DeleteFunc(n.disk.Find(identity), func(s memdisk.Spot) bool { return !strings.HasSuffix(s.Name, ".log") }),
				func(a, b memdisk.Spot) int { return strings.Compare(a.Name, b.Name) }).Name
			r.must(errors.Join(n.disk.Remove(first), n.disk.Remove(strings.TrimSuffix(first, ".log")+".catalog")))
			r.start(r.nodes...)

			r.expectAll(n, q, bodies)
			r.converge(n)
			if n.Mesh.Self() != id {
				r.Fatal("the node has become another")
			}
		})
	}
}
