package router

import (
	"errors"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/loop/virtual"
	"github.com/drover-mq/drover/internal/control/feed"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/uplink"
)

// scene is both the metadata, which has no exchange, and the user of a router.
type scene struct {
	uplink.Metadata
	router  Router
	lastSeq uint64
	answer  func(*feed.Route, error)
	resumes []bool
}

func (s *scene) Leased(string, string) (*feed.Route, bool)        { return nil, false }
func (s *scene) Lease(_, _ string, done func(*feed.Route, error)) { s.answer = done }
func (s *scene) Resume(isAnswered bool)                           { s.resumes = append(s.resumes, isAnswered) }
func (s *scene) LastSeq() uint64                                  { return s.lastSeq }

func newScene() (*scene, *virtual.World) {
	s, world := &scene{lastSeq: 1}, virtual.NewWorld(1)
	s.router.Start(uplink.New(world.NewLoop(), nil, s, nil, 1<<20), "/", s)
	return s, world
}

func (s *scene) wantsLease(seq uint64) bool {
	s.router.WalkPublish(seq, "x", nil, new(Route), false, false)
	return s.router.WantsLease()
}

func TestAnExchangeIsMissingOnlyForMessagesThatCameBeforeTheQuestion(t *testing.T) {
	s, _ := newScene()
	if !s.wantsLease(1) || !s.router.AwaitLease(Forever, 0) || s.router.MayWalk(nil) {
		t.Fatal("the router does not wait for the lease")
	}
	s.lastSeq = 2
	s.answer(nil, meta.Errorf(meta.NotFound, "no such exchange"))
	if len(s.resumes) != 1 || !s.resumes[0] || !s.router.MayWalk(nil) || s.wantsLease(1) || !s.wantsLease(2) {
		t.Errorf("it has resumed with %v, and takes %v as missing", s.resumes, s.router.missingThrough)
	}
}

func TestSilenceIsNoAnswerAndADeadlineEndsTheAsking(t *testing.T) {
	s, world := newScene()
	s.wantsLease(1)
	s.router.AwaitLease(LeaseWaitMax, 0)
	s.answer(nil, errors.New("no leader"))
	if len(s.resumes) != 1 || s.resumes[0] || !s.wantsLease(1) {
		t.Fatalf("it has resumed with %v", s.resumes)
	}
	world.RunFor(LeaseWaitMax + time.Second)
	if s.router.AwaitLease(LeaseWaitMax, 0) || !s.router.AwaitLease(Forever, 0) {
		t.Error("it ignores the deadline")
	}
}
