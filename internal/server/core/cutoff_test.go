package core

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

// partition cuts some nodes off together. With none, it heals the network.
func (r *rig) partition(nodes ...*machine) {
	r.island = map[string]bool{}
	for _, n := range nodes {
		r.island[n.name] = true
	}
}

// split sorts the nodes into those that are named, and the rest.
func (r *rig) split(ids []ident.Node) (named, rest []*machine) {
	for _, n := range r.nodes {
		if slices.Contains(ids, n.Mesh.Self()) {
			named = append(named, n)
		} else {
			rest = append(rest, n)
		}
	}
	return named, rest
}

// expectCutOff requires that these running nodes, and no others, say so for all of a period.
func (r *rig) expectCutOff(period time.Duration, nodes ...*machine) {
	r.Helper()
	for end := r.Now() + period; r.Now() < end; r.RunFor(tidyPeriod) {
		for _, n := range r.nodes {
			if n.running && n.CutOff() != slices.Contains(nodes, n) {
				r.Fatalf("with %v to go, %s has CutOff %v", end-r.Now(), n.name, n.CutOff())
			}
		}
	}
}

func TestARackIsCutOffUntilTheHeal(t *testing.T) {
	eachSeed(t, 9, func(r *rig) {
		voters, others := r.split(r.nodes[0].Feed.Cluster().Voters)
		rack := []*machine{voters[0], voters[1], others[0]}
		r.declarer(rack[0]).create(broker.QueueDeclare{Name: "temporary", Exclusive: true})
		r.converge(r.nodes[0])
		r.partition(rack...)
		r.expectCutOff(cutOffAfter)
		r.RunFor(2 * time.Second)
		r.expectCutOff(time.Minute, rack...)
		r.partition()
		r.RunFor(time.Second)
		r.expectCutOff(time.Minute)
	})
}

func TestShortCutsAndLongPausesCutNobodyOff(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		n := r.nodes[0]
		for range 3 {
			r.partition(n)
			r.expectCutOff(cutOffAfter - 2*time.Second)
			r.partition()
			r.expectCutOff(2 * time.Second)
		}
		r.partition(n)
		r.expectCutOff(5 * time.Second)
		n.loop.Pause()
		r.expectCutOff(time.Minute)
		n.loop.Resume()
		r.expectCutOff(5 * time.Second)
	})
}

func TestLosingTheMetadataCutsNobodyOff(t *testing.T) {
	for _, size := range []int{7, pollMax + 8} {
		r := newRig(t, 1, size)
		voters, _ := r.split(r.nodes[0].Feed.Cluster().Voters)
		r.crash(voters[:3]...)
		r.expectCutOff(2 * cutOffAfter)
	}
}

func TestAMinorityKeepsServingAQueueThatWorks(t *testing.T) {
	eachSeed(t, 5, func(r *rig) {
		q := r.declare(r.nodes[0], "q")
		r.converge(r.nodes[0])
		holders, others := r.split(q.Desired)
		r.crash(holders[2], others[0], others[1])
		r.expectCutOff(2 * cutOffAfter)
		r.client(holders[0], q).publish("m")

		r.crash(holders[1])
		r.RunFor(cutOffAfter + 2*time.Second)
		r.expectCutOff(time.Second, holders[0])
	})
}

func TestAQueueWithoutAMajorityCutsNobodyOff(t *testing.T) {
	eachSeed(t, 5, func(r *rig) {
		q := r.declare(r.nodes[0], "q")
		r.converge(r.nodes[0])
		holders, _ := r.split(q.Desired)
		r.crash(holders[:2]...)
		r.expectCutOff(2 * cutOffAfter)
	})
}

// The queue's next leader fences the consumer and forgets it, so only the old one can tell it.
func TestAConsumerCutOffWithItsLeaderResumesAtTheHeal(t *testing.T) {
	eachSeed(t, 5, func(r *rig) {
		q := r.declare(r.nodes[0], "q")
		r.converge(r.nodes[0])
		leaders, _ := r.split(q.Desired[:1])
		_, others := r.split(q.Desired)
		consumer := r.client(leaders[0], q)
		consumer.consume()
		r.partition(leaders[0], others[0])
		r.client(others[0], q).send("late") // An idle leader might not step down.
		r.RunFor(20 * time.Second)
		r.client(others[1], q).publish("m")
		r.partition()
		consumer.expect("m", "late")
	})
}

func TestANodeThatCanServeNobodySaysSoAtOnce(t *testing.T) {
	eachSeed(t, 7, func(r *rig) {
		r.declare(r.nodes[0], "q")
		r.converge(r.nodes[0])
		n := r.nodes[r.Rand().IntN(7)]
		r.partition(n)
		r.RunFor(time.Second)
		for _, other := range r.nodes {
			if other.ServesNobody() != (other == n) {
				r.Fatalf("%s is cut off, and %s says %v", n.name, other.name, other.ServesNobody())
			}
		}
		r.partition()
		if r.RunFor(time.Second); n.ServesNobody() {
			r.Fatal("it does not recover")
		}
	})
}

func TestABrokenLinkIsBypassedAndReported(t *testing.T) {
	r := newRig(t, 1, 5)
	r.net.Lose = func(from, to string) bool { return from == "n3" && to == "n4" }
	r.awaitWarnings(r.nodes[0], health.LinkBroken)
	r.net.Lose = nil
	r.awaitWarnings(r.nodes[0])
}

func TestACutOffNodeStaysShutUntilItKnowsWhatWasRevokedMeanwhile(t *testing.T) {
	r := newRig(t, 1, 7)
	holders, rest := r.holders(r.declare(r.nodes[0], "q").Group)
	r.do(rest[0], meta.PutUser{User: meta.User{Name: "clerk"}})
	r.converge(rest[0])
	r.partition(holders[0])
	r.RunFor(cutOffAfter + 2*time.Second)
	r.do(rest[0], meta.DeleteUser{Name: "clerk"})

	r.partition(holders[0], holders[1]) // They are a majority of the queue, and not of the metadata.
	r.RunFor(5 * time.Second)
	r.expectCutOff(time.Minute, holders[0])
	r.partition()
	r.RunFor(5 * time.Second)
	r.expectCutOff(time.Second)
}

// The deletion is reported as done, since one silent node must either be dead or find itself cut off. But it finds company.
func TestANodeThatMissedARevocationLearnsItFromItsCompany(t *testing.T) {
	absences := map[string]func(*rig, *machine) (end func()){
		"cut off": func(r *rig, n *machine) func() { r.partition(n); return func() {} },
		"frozen":  func(r *rig, n *machine) func() { r.partition(n); n.loop.Pause(); return n.loop.Resume },
	}
	for name, leave := range absences {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 7, func(r *rig) {
				holders, rest := r.holders(r.declare(r.nodes[0], "q").Group)
				r.do(rest[0], meta.PutUser{User: meta.User{Name: "clerk"}})
				r.converge(rest[0])
				comeBack := leave(r, holders[0])
				r.RunFor(5 * time.Second)
				r.do(rest[0], meta.DeleteUser{Name: "clerk"})

				r.partition(holders[0], holders[1]) // They are a majority of the queue, and not of the metadata.
				r.RunFor(2 * time.Second)
				comeBack()
				r.expectCutOff(cutOffAfter)
				if _, known := holders[0].Feed.Cluster().User("clerk"); known {
					r.Fatal("the node serves on, and still knows the user")
				}
			})
		})
	}
}

// The metadata leader counts on this when it reports a revocation as done without them.
func TestFifteenNodesThatShareNoQueueFindThemselvesCutOff(t *testing.T) {
	for _, size := range []int{31, pollMax + 8} {
		r := newRig(t, 1, size)
		_, others := r.split(r.nodes[0].Feed.Cluster().Voters)
		r.partition(others[:15]...)
		r.RunFor(cutOffAfter + 3*time.Second)
		r.expectCutOff(cutOffAfter, others[:15]...)
	}
}
