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

// star is one node among many, with which it exchanges messages. Each shares groups with a few, and has the others in its crowd.
type star struct {
	world
	meshes []*peer.Mesh
	// usual is the mean time in flight on every link. extra, if set, is added on those of the first node, to the peer of that number.
	usual time.Duration
	extra func(other int) time.Duration
}

func newStar(t *testing.T, usual time.Duration) *star {
	const size, neighbours = 48, 5
	s := &star{usual: usual}
	s.World = virtual.NewWorld(1)
	s.net = memnet.New(s.World)
	numbers := map[string]int{}
	for i := range size {
		l, store, addr := s.NewLoop(), memnet.NewStore(), fmt.Sprint("n", i)
		if _, err := peer.Identify(store, addr, ident.Machine(2*i+3), l.Rand()); err != nil {
			t.Fatal(err)
		}
		m, _ := s.net.Mesh(l, store, 1, peer.Options{Addr: addr})
		s.meshes, numbers[addr] = append(s.meshes, m), i
	}
	for i, m := range s.meshes {
		for step := 1; step < size; step++ {
			other := s.meshes[(i+step)%size]
			if m.Learn(other.Self(), other.Addr()); min(step, size-step) <= neighbours {
				m.Watch(other.Self())
			} else if m == s.meshes[0] || other == s.meshes[0] {
				m.WatchLoosely(other.Self())
			}
		}
	}
	s.run(time.Second)
	s.net.Delay = func(from, to string) time.Duration {
		d := s.usual/2 + time.Duration(s.Rand().Int64N(int64(s.usual)))
		if a, b := numbers[from], numbers[to]; s.extra != nil && min(a, b) == 0 {
			d += s.extra(max(a, b))
		}
		return d
	}
	s.run(2 * time.Second)
	return s
}

// run ends early, and reports true, if the first node finds its links the worst.
func (s *star) run(length time.Duration) (isBlamed bool) {
	first := s.meshes[0]
	for end := s.Now() + length; s.Now() < end; s.RunFor(25 * time.Millisecond) {
		for _, other := range s.meshes[1:] {
			first.Send(other.Self(), peer.Raft, []byte("traffic"))
			other.Send(first.Self(), peer.Raft, []byte("traffic"))
		}
		if first.Sickness.HasWorstLinks() {
			return true
		}
	}
	return false
}

// losing is TCP's delay on the links to the peers from a number on, if they lose some of their packets.
func (s *star) losing(percent, from int) func(int) time.Duration {
	return func(other int) time.Duration {
		if other >= from && s.Rand().IntN(100) < percent {
			return 400 * time.Millisecond
		}
		return 0
	}
}

func TestAFewSlowLinksInACrowdAreNotTakenForMost(t *testing.T) {
	s := newStar(t, time.Millisecond)
	if s.extra = s.losing(10, 34); s.run(5 * time.Second) {
		t.Errorf("it blames its own link: %+v", s.meshes[0].Sickness.SurveyLinks())
	}
}

func TestOneHiccupOnANetworkThatLagsConvictsNobody(t *testing.T) {
	s := newStar(t, 15*time.Millisecond)
	s.extra = s.losing(10, 44)
	s.run(2 * time.Second)
	until, others := s.Now()+400*time.Millisecond, s.extra
	s.extra = func(other int) time.Duration { return max(until-s.Now(), others(other)) }
	if s.run(4 * time.Second) {
		t.Errorf("it blames its own link: %+v", s.meshes[0].Sickness.SurveyLinks())
	}
}

func TestALossyLinkIsFoundAmongManyNodesWhetherOrNotTheyLag(t *testing.T) {
	for _, usual := range []time.Duration{time.Millisecond, 15 * time.Millisecond} {
		s := newStar(t, usual)
		if s.extra = s.losing(10, 1); !s.run(2 * time.Second) {
			t.Errorf("with %v in flight, it has found nothing: %+v", usual, s.meshes[0].Sickness.SurveyLinks())
		}
	}
}
