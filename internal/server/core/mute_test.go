package core

import (
	"bytes"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
)

// swap is a cluster in which one node is about to be replaced by two that are in maintenance. None of the three votes in the metadata.
type swap struct {
	*rig
	first, leaver *machine
	targets       []*machine
	log           bytes.Buffer
}

// eachSwap gives the first of the queues 2 MiB each.
func eachSwap(t *testing.T, queues, large int, test func(*swap)) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := new(swap)
			s.rig = newRig(t, seed, 8, func(c *Config) { c.SegmentBytes, c.Log = 1<<20, slog.New(slog.NewTextHandler(&s.log, nil)) })
			voters, others := s.holders(ident.MetaGroup)
			s.first, s.leaver, s.targets = voters[0], others[0], others[1:]
			s.do(s.first, meta.SetMaintenance{Selection: selectionOf(s.targets), On: true})
			for i := range queues {
				if q := s.declare(s.first, fmt.Sprint("q", i)); i < large {
					s.client(s.first, q).publish(slices.Repeat([]string{strings.Repeat("x", 128<<10)}, 16)...)
				}
			}
			s.RunFor(12 * time.Second) // The queues report their sizes.
			test(s)
		})
	}
}

// crowd gives every frame up to so much of a wait, as the moves of a large cluster do. The failure detector then has seconds of patience.
func (s *swap) crowd(most time.Duration) {
	s.net.Delay = func(_, _ string) time.Duration { return most/2 + time.Duration(s.Rand().Int64N(int64(most/2))) }
	s.RunFor(2 * time.Second)
}

func (s *swap) begin() {
	s.first.loop.Post(func() {
		s.first.Feed.Do(meta.Drain{Selection: selectionOf([]*machine{s.leaver})}, func(_ meta.Result, err error) { s.must(err) })
		s.first.Feed.Do(meta.SetMaintenance{Selection: selectionOf(s.targets)}, func(_ meta.Result, err error) { s.must(err) })
	})
	s.await("the drain begins", func() bool { return s.record(s.leaver).State == meta.Draining })
}

func (s *swap) record(n *machine) meta.Node {
	record, _ := s.first.Feed.Cluster().Node(n.Mesh.Self())
	return record
}

// wantedOn returns the queues that have a copy wanted on a node.
func (s *swap) wantedOn(n *machine) (queues []meta.QueueStatus) {
	return slices.DeleteFunc(s.listQueues(s.first), func(q meta.QueueStatus) bool { return !slices.Contains(q.Record.Desired, n.Mesh.Self()) })
}

func (s *swap) foundMute() bool { return strings.Contains(s.log.String(), "node does not answer") }

func isLarge(q meta.QueueStatus) bool { return q.Bytes >= 1<<20 }

// Its large copies go elsewhere too, since it cannot have fetched any of them.
func TestAHungTargetIsGivenUpLongBeforeSlowLinksLetItBeMarkedDown(t *testing.T) {
	t.Parallel()
	eachSwap(t, 40, 16, func(s *swap) {
		hung := s.targets[0]
		s.crowd(130 * ms)
		hung.loop.Pause()
		s.begin()
		began := s.Now()
		if s.RunFor(300 * ms); !slices.ContainsFunc(s.wantedOn(hung), isLarge) {
			s.Fatal("the hung node was given no large copy, so the scene shows nothing")
		}
		s.RunFor(began + 2200*ms - s.Now())
		if left := s.wantedOn(hung); len(left) > 0 || s.record(hung).Down {
			s.Errorf("%d copies are still wanted on the hung node, and down is %t", len(left), s.record(hung).Down)
		}
	})
}

// A target needs 0.45 s and two round trips to be mute, and the witnesses one more. None of that waits for the plan's commit, or for a tick.
func TestAHungTargetIsAskedAsSoonAsItIsPlannedFor(t *testing.T) {
	t.Parallel()
	eachSwap(t, 40, 0, func(s *swap) {
		s.crowd(130 * ms)
		s.targets[0].loop.Pause()
		s.RunFor(300 * ms)
		s.log.Reset()
		s.begin()
		s.await("a plan", func() bool { return strings.Contains(s.log.String(), "planned moves") })
		plannedAt := s.Now()
		if s.await("the verdict", s.foundMute); s.Now()-plannedAt > 500*ms+3*2*130*ms {
			s.Errorf("the verdict came %v after the plan", s.Now()-plannedAt)
		}
	})
}

func TestAMuteTargetKeepsTheLargeCopiesThatItHasBegunToFetch(t *testing.T) {
	t.Parallel()
	eachSwap(t, 40, 16, func(s *swap) {
		mute := s.targets[0]
		s.crowd(130 * ms)
		s.do(s.first, meta.SetMoves{BytesPerSecond: new(int64(128 << 10))})
		s.begin()
		s.await("it fetches", func() bool { return mute.Fill.IsActive() })
		s.RunFor(time.Second)
		before := slices.DeleteFunc(s.wantedOn(mute), func(q meta.QueueStatus) bool { return !isLarge(q) })
		mute.cut = true
		s.RunFor(2500 * ms)
		kept := slices.DeleteFunc(s.wantedOn(mute), func(q meta.QueueStatus) bool { return !isLarge(q) })
		if len(before) == 0 || len(kept) != len(before) || !s.foundMute() {
			s.Errorf("it has kept %d of %d large copies, and mute is %t", len(kept), len(before), s.foundMute())
		}
	})
}

// At a million queues the leaders' next reports are seconds away.
func TestNoQueueIsBlockedByATargetThatHasBeenReplaced(t *testing.T) {
	t.Parallel()
	eachSwap(t, 10, 0, func(s *swap) {
		dead, spare := s.targets[0], s.targets[1:]
		s.do(s.first, meta.SetMoves{Paused: new(true)})
		s.do(s.first, meta.SetMaintenance{Selection: selectionOf(s.nodes), On: true})
		s.targets = s.targets[:1]
		s.begin()
		s.RunFor(time.Second)
		s.crash(dead)
		s.do(s.first, meta.SetMoves{Paused: new(false)})
		isBlocked := func(q meta.QueueStatus) bool { return q.State == "blocked" }
		s.await("the moves are blocked", func() bool { return slices.ContainsFunc(s.wantedOn(dead), isBlocked) })
		s.crowd(130 * ms)
		s.do(s.first, meta.SetMaintenance{Selection: selectionOf(spare)})
		for range 20 {
			s.first.loop.Post(func() {
				s.first.Feed.Queues(meta.QueueQuery{}, func(list *meta.QueueList, err error) {
					s.must(err)
					for _, q := range list.Queues {
						if isBlocked(q) && slices.Contains(q.Record.Desired, spare[0].Mesh.Self()) {
							s.Errorf("%s is blocked: %s", q.Record.Name, q.Reason)
						}
					}
				})
			})
			s.RunFor(30 * ms)
		}
		if len(s.wantedOn(spare[0])) == 0 {
			s.Error("the target has not been replaced")
		}
	})
}

func TestNoTargetIsMuteWhenAllNodesAreSlowTogether(t *testing.T) {
	t.Parallel()
	faults := map[string]func(*swap){
		"all links get slow at once": func(s *swap) { s.crowd(1200 * ms) },
		"all nodes stand still": func(s *swap) {
			for _, n := range s.nodes {
				n.loop.Pause()
				s.After(1500*ms+time.Duration(s.Rand().Int64N(int64(200*ms))), n.loop.Resume)
			}
		},
	}
	for name, strike := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			eachSwap(t, 40, 0, func(s *swap) {
				s.crowd(130 * ms)
				s.begin()
				s.RunFor(300 * ms)
				strike(s)
				s.await("the drain ends", func() bool { return s.record(s.leaver).State == meta.Drained })
				if s.foundMute() {
					s.Error("a target was given up")
				}
			})
		})
	}
}
