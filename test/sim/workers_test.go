package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
)

func TestWorkers(t *testing.T) { runChosenSeeds(t, Workers) }

// journal/acks-behind-publishes.md explains this seed.
func TestWorkersSeedThatOnceFailed(t *testing.T) { runSeeds(t, Workers, []uint64{7102547}) }

const sceneJobs = 200

// work starts a worker on a backlog of jobs in the scene's queue, and returns once it is well under way.
func (s scene) work(p *pipeline, home *node) *consumer {
	s.confirm(p.jobs, home, sceneJobs, time.Minute)
	o := &consumer{c: s.cluster, queue: p.jobs, pipeline: p, prefetch: 20, workMax: 200 * time.Millisecond, steady: true}
	o.suits = func(n *node) bool { return n == home }
	o.start()
	p.collect()
	s.await("some results", time.Minute, func() bool { return len(p.done) >= 5 })
	return o
}

// expectPatience requires that the worker has waited for the outage, and goes on after it without having noticed.
func (s scene) expectPatience(p *pipeline, o *consumer, mend func()) {
	k := o.connection
	s.expect(len(p.jobs.Consumers) == 1, "the worker's channel was closed")
	s.expect(len(p.jobs.Deliveries) < sceneJobs, "the worker has taken every job")
	mend()
	s.await("every result", 2*time.Minute, func() bool { return len(p.done) == sceneJobs })
	s.expect(!k.closed, "the worker's channel was closed after the outage")
	s.expect(len(p.jobs.Deliveries) == sceneJobs, "%d jobs were repeated", len(p.jobs.Deliveries)-sceneJobs)
}

// resultsApart declares queues until one has two copies on nodes that the given groups can do without, and returns those nodes.
func (s scene) resultsApart(groups ...ident.Group) (results *queue, two []*node) {
	for i := range 20 {
		results = s.declareNow(string(rune('a'+i)), nil)
		s.awaitRest(time.Minute)
		voters := s.voters(s.recordOf(results).Group)
		for _, two := range [][]*node{voters[:2], voters[1:], {voters[0], voters[2]}} {
			if !slices.ContainsFunc(groups, func(g ident.Group) bool { return s.losesMajority(g, two) }) {
				return results, two
			}
		}
	}
	s.expect(false, "every queue shares two nodes with the jobs")
	return nil, nil
}

func (s scene) losesMajority(g ident.Group, down []*node) bool {
	voters := s.voters(g)
	left := slices.DeleteFunc(slices.Clone(voters), func(n *node) bool { return slices.Contains(down, n) })
	return 2*len(left) <= len(voters)
}

func (s scene) nodeOutside(nodes []*node) *node {
	return s.any(func(n *node) bool { return !slices.Contains(nodes, n) })
}

func TestAWorkerLosesNoJobWhileTheQueueOfItsResultsIsOut(t *testing.T) {
	stage(t, 3, 5, 5, func(s scene) {
		results, down := s.resultsApart(s.group, ident.MetaGroup)
		p := s.newPipeline(s.queue, results, "")
		o := s.work(p, s.nodeOutside(down))
		mend := s.isolate(down...)
		s.pass(45 * time.Second)
		s.expectPatience(p, o, mend)
	})
}

func TestAWorkerLosesNoJobWithoutTheMetadata(t *testing.T) {
	stage(t, 3, 9, 9, func(s scene) {
		spared := func(down []*node, g ident.Group) bool { return !s.losesMajority(g, down) }
		results := s.declareNow("results", nil)
		s.awaitRest(time.Minute)
		var down []*node
		for range 100 {
			down = s.voters(ident.MetaGroup)
			s.rand.Shuffle(len(down), func(i, j int) { down[i], down[j] = down[j], down[i] })
			if down = down[:len(down)/2+1]; spared(down, s.group) && spared(down, s.recordOf(results).Group) {
				break
			}
		}
		p := s.newPipeline(s.queue, results, "x")
		o := s.work(p, s.nodeOutside(down))
		mend := s.isolate(down...)
		s.pass(75 * time.Second)
		s.expect(spared(down, s.group), "the jobs have no majority")
		s.expectPatience(p, o, mend)
	})
}

func TestAWorkerLosesNoJobOnAFullDiskWhenItsNodeRestarts(t *testing.T) {
	stageOnSmallDisks(t, 3, func(s scene) {
		home, full := s.nodes[0], s.nodes[2]
		p := s.newPipeline(s.queue, s.declareNow("results", nil), "")
		s.work(p, home)
		free := s.occupy(full, 0) // With any room left, its results would use the floor.
		s.await("the worker is blocked", time.Minute, func() bool { return s.counts["channels blocked"] > 0 })
		s.pass(30 * time.Second)
		s.expect(len(p.jobs.Deliveries) < sceneJobs, "the worker has taken every job")
		s.crash(home, (*cluster).stopInOrder)
		s.pass(5 * time.Second)
		free()
	})
}

// The worker's node has results that no other has, and could reach the queue of the jobs all along.
func TestAWorkerLosesNoJobWhenItsNodeCrashes(t *testing.T) {
	for _, stop := range []func(*cluster, *node){(*cluster).kill, (*cluster).cutPower} {
		stage(t, 3, 7, 7, func(s scene) {
			results, two := s.resultsApart(s.group, ident.MetaGroup)
			p := s.newPipeline(s.queue, results, "")
			home := s.nodeOutside(slices.Concat(s.voters(s.group), s.voters(s.recordOf(results).Group)))
			s.work(p, home)
			mend := s.isolate(two...)
			s.pass(3 * time.Second)
			s.crash(home, stop)
			mend()
		})
	}
}
