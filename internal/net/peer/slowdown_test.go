package peer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop/virtual"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/net/peer/memnet"
)

// Most links of b and c lead to the cells of a. They are slow together, and yet say nothing of the network.
func TestTheCellsOfOneSlowMachineAreNotTakenForASlowNetwork(t *testing.T) {
	w := virtual.NewWorld(1)
	net := memnet.New(w)
	var meshes []*peer.Mesh
	for i, machine := range "aaaabc" {
		l, store, addr := w.NewLoop(), memnet.NewStore(), fmt.Sprintf("%c%d", machine, i)
		if _, err := peer.Identify(store, addr, ident.Machine(2*machine+1), l.Rand()); err != nil {
			t.Fatal(err)
		}
		m, _ := net.Mesh(l, store, 1, peer.Options{Addr: addr})
		meshes = append(meshes, m)
	}
	for _, m := range meshes {
		for _, other := range meshes {
			if other != m {
				m.Learn(other.Self(), other.Addr())
				m.Watch(other.Self())
			}
		}
	}
	run := func(length time.Duration) {
		for end := w.Now() + length; w.Now() < end; w.RunFor(20 * time.Millisecond) {
			for _, m := range meshes {
				for _, other := range meshes {
					m.Send(other.Self(), peer.Raft, []byte("traffic"))
				}
			}
		}
	}
	run(2 * time.Second)
	net.Delay = func(from, to string) time.Duration {
		if (from[0] == 'a') != (to[0] == 'a') {
			return 300 * time.Millisecond
		}
		return time.Millisecond
	}
	run(3 * time.Second)
	for _, m := range meshes {
		if m.Addr()[0] == 'a' && (!m.Sickness.HasWorstLinks() || m.Sickness.NetworkIsSlow()) {
			t.Errorf("%s has not found its link slow", m.Addr())
		}
	}
}
