package core

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/wreck"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/server/salvage"
)

// padded returns messages of about a kibibyte, each with its name at both ends, since a
// checksum in a cold file can split one of them.
func padded(prefix string, count int) (bodies []string) {
	for _, name := range numbered(prefix, count) {
		bodies = append(bodies, name+strings.Repeat(".", 1000)+name)
	}
	return bodies
}

func nameOf(body string) string { return body[:strings.Index(body, ">")+1] }

// wreck damages every copy of some text, on all the nodes that have one.
func (r *rig) wreck(q *meta.Queue, text string) {
	for _, n := range r.nodes {
		if slices.Contains(q.Desired, n.Mesh.Self()) {
			r.harm(n, memdisk.FlippedBit, text)
		}
	}
}

func (r *rig) awaitWrecked() {
	r.Helper()
	r.await("the warning", func() bool { return r.warns(health.QueuesWrecked) })
	via := r.nodes[0]
	status := call(r, via, via.Feed.Status)
	if len(status.Blocked) != 1 || !strings.Contains(status.Blocked[0].Remedy, "`drover salvage q`") || status.Health != health.Critical {
		r.Fatalf("status is %s, and has blocked %+v", status.Health, status.Blocked)
	}
}

// survey examines a queue, as often as it takes.
func (r *rig) survey(q *meta.Queue) *salvage.Survey {
	via := r.nodes[0]
	ask := func(n ident.Node, question wreck.Question) wreck.Answer {
		return call(r, via, func(done func(wreck.Answer, error)) {
			via.Wrecks.Ask(n, question, func(a wreck.Answer) { done(a, nil) })
		})
	}
	var s *salvage.Survey
	r.await("a survey", func() bool {
		var err error
		s, err = salvage.NewSurvey(ask, q.Group, call(r, via, func(done func(*meta.QueueList, error)) {
			via.Feed.Queues(meta.QueueQuery{VHost: q.VHost, Name: q.Name}, done)
		}).Queues[0].Members)
		return err == nil
	})
	return s
}

// salvage does what the command does, and calls between after each step.
func (r *rig) salvage(q *meta.Queue, between func()) (messages, entries int) {
	r.Helper()
	for range 20 {
		s := r.survey(q)
		if !s.Damaged {
			return messages, entries
		}
		if failed := s.SetAside(); len(failed) > 0 {
			r.Fatalf("%v cannot set their older files aside", failed)
		}
		if err := s.Accept(); !errors.Is(err, salvage.ErrChanged) {
			messages, entries = messages+s.Messages, entries+len(s.Entries)
		}
		between()
		r.RunFor(time.Second)
	}
	r.Fatal("the salvage does not end")
	return 0, 0
}

// expectAllBut requires a consumer to have had the messages in order and unflagged, but for one run of
// so many, and the queue to be empty once they are acknowledged.
func (c *client) expectAllBut(q *meta.Queue, sent []string, lost int) (missing []string) {
	r := c.r
	r.Helper()
	r.await("the deliveries", func() bool {
		c.ackNew()
		return len(c.bodies) >= len(sent)-lost
	})
	r.RunFor(3 * time.Second)
	first := 0
	for first < len(c.bodies) && c.bodies[first] == sent[first] {
		first++
	}
	if want := slices.Concat(sent[:first], sent[min(first+lost, len(sent)):]); !slices.Equal(c.bodies, want) {
		r.Fatalf("of %d messages, %d were to be lost; the consumer got %d, of which the first %d are right", len(sent), lost, len(c.bodies), first)
	}
	c.ackNew()
	r.RunFor(3 * time.Second)
	with, _ := r.holders(q.Group)
	for _, n := range with {
		if stats, _ := n.Queues.Stats(q.Group); stats.Ready+stats.Unacked != 0 || stats.Bytes != 0 {
			r.Fatalf("%s is left with %+v", n.name, stats)
		}
	}
	return sent[first : first+lost]
}

func (c *client) ackNew() {
	got := c.got
	c.got = nil
	c.node.loop.Post(func() {
		for _, d := range got {
			d.Passed()
			d.Settle(queue.Ack)
		}
	})
}

func TestASalvageGivesUpOnlyWhatNoCopyCanRead(t *testing.T) {
	for _, scene := range []struct {
		name            string
		backlog, victim int
		// later messages arrive before the salvage. Enough of them make a page of a short backlog.
		later, lostMax int
		consumes       bool
	}{
		{name: "in the log, with a consumer waiting", backlog: 20, victim: 10, lostMax: 1, consumes: true},
		{name: "in a page that cannot be written", backlog: 20, victim: 1, later: 400, lostMax: 1},
		{name: "in a cold file, with a consumer waiting", backlog: 200, victim: 50, later: 10, lostMax: 5, consumes: true},
		{name: "deep in a backlog", backlog: 700, victim: 600, later: 10, lostMax: 5},
	} {
		t.Run(scene.name, func(t *testing.T) {
			eachSeed(t, 4, func(r *rig) {
				sent, later, last := padded("message", scene.backlog), padded("later", scene.later), padded("last", 3)
				q := r.backlog(sent)
				r.wreck(q, nameOf(sent[scene.victim]))
				publisher, consumer := r.client(r.nodes[0], q), r.client(r.nodes[0], q)
				if scene.consumes {
					consumer.consume()
				}
				publisher.publish(later...)
				r.awaitWrecked()

				lost, _ := r.salvage(q, func() {})
				publisher.publish(last...)
				if !scene.consumes { // A copy can be moved before anything is consumed.
					with, _ := r.holders(q.Group)
					r.drain(r.nodes[0], with[2])
					consumer.consume()
				}
				missing := consumer.expectAllBut(q, slices.Concat(sent, later, last), lost)
				if !slices.Contains(missing, sent[scene.victim]) || lost > scene.lostMax {
					r.Fatalf("%d messages were lost", lost)
				}
				if r.expectMended(4); r.warns(health.QueuesWrecked) || r.warns(health.DamageUnrepaired) {
					r.Fatal("status still warns")
				}
			})
		})
	}
}

func TestPagesWhoseHeadsAreLostAreCountedAndPassedOver(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		sent := padded("message", 700)
		q := r.backlog(sent)
		for _, n := range r.nodes {
			heads := slices.DeleteFunc(n.disk.Find([]byte("page")), func(s memdisk.Spot) bool { return !strings.Contains(s.Name, "cold") })
			n.disk.Inflict(memdisk.FlippedBit, heads[2], 4, r.Rand())
		}
		r.awaitWrecked()
		s := r.survey(q)
		remains, err := s.Remains(s.Pieces[0])
		r.must(err)

		// Every step is followed by a power cut.
		lost, _ := r.salvage(q, func() {
			r.crash(r.nodes...)
			r.start(r.nodes...)
			r.RunFor(time.Minute) // The scrub finds the damage again.
		})
		if stats, _ := r.leaderOf(q.Group).Queues.Stats(q.Group); stats.Ready != len(sent)-lost {
			r.Fatalf("%d messages are ready, after %d of %d were lost", stats.Ready, lost, len(sent))
		}
		c := r.client(r.nodes[0], q)
		c.consume()
		missing := c.expectAllBut(q, sent, lost)
		if len(remains.Fragments) != 1 || !strings.Contains(string(remains.Fragments[0].Data), strings.Join(missing[5:], "")) {
			r.Fatal("the readable part of the page was not saved")
		}
		r.expectMended(3)
	})
}

// The first messages of a page share a block with its head.
func TestDamageBesideTheHeadOfAPageCostsOnlyItsBlock(t *testing.T) {
	for _, nodes := range []int{1, 3} {
		eachSeed(t, nodes, func(r *rig) {
			sent := padded("message", 700)
			q := r.backlog(sent)
			for i, n := range r.nodes {
				heads := slices.DeleteFunc(n.disk.Find([]byte("page")), func(s memdisk.Spot) bool { return !strings.Contains(s.Name, "cold") })
				spot := heads[2]
				if i < nodes-1 { // Only the last copy keeps the head.
					n.disk.Inflict(memdisk.FlippedBit, spot, 4, r.Rand())
				}
				spot.Offset += 3000
				n.disk.Inflict(memdisk.LostWrite, spot, 100, nil)
			}
			r.awaitWrecked()
			s := r.survey(q)
			lost, _ := r.salvage(q, func() {
				r.crash(r.nodes...)
				r.start(r.nodes...)
				r.RunFor(time.Minute) // The scrub finds the damage again.
			})
			if lost == 0 || lost > 5 || len(s.Pieces) != lost {
				r.Fatalf("%d messages were given up, in %d pieces", lost, len(s.Pieces))
			}
			c := r.client(r.nodes[0], q)
			c.consume()
			c.expectAllBut(q, sent, lost)
			r.expectMended(nodes)
		})
	}
}

func TestASalvageSaysWhichCopyItCouldNotAsk(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		sent := padded("message", 10)
		q, away := r.backlog(sent), r.nodes[2]
		r.crash(away)
		for _, n := range r.nodes[:2] {
			r.harm(n, memdisk.FlippedBit, nameOf(sent[5]))
		}
		r.awaitWrecked()
		if s := r.survey(q); s.Messages != 1 || !slices.Equal(s.Unheard, []ident.Node{away.Mesh.Self()}) {
			r.Fatalf("the survey has lost %d messages, and has not heard from %v", s.Messages, s.Unheard)
		}
		r.start(away)
		r.RunFor(time.Second)
		if s := r.survey(q); s.Loses() {
			r.Fatal("the survey would give up a message that a copy can read")
		}
		r.expectAll(r.nodes[0], q, sent)
	})
}

func TestAWreckThatLacksAMajorityIsNotSentToSalvageFirst(t *testing.T) {
	eachSeed(t, 5, func(r *rig) {
		sent := padded("message", 10)
		q := r.backlog(sent)
		with, _ := r.holders(q.Group)
		r.crash(with[1:]...)
		r.harm(with[0], memdisk.FlippedBit, nameOf(sent[5]))
		r.await("the advice", func() bool {
			return slices.ContainsFunc(call(r, r.nodes[0], r.nodes[0].Feed.Status).Warnings, func(w health.Warning) bool {
				return w.Code == health.QueuesWrecked && strings.Contains(w.Message, "first do what `drover explain q` says")
			})
		})
	})
}

// No checkpoint covers the lost entry, so no copy can replay its log. Acks follow the entry, whose
// numbers would name other messages if it were simply left out.
func TestASalvageBridgesAnEntryAtWhichEveryCopyHasStopped(t *testing.T) {
	eachSeed(t, 4, func(r *rig) {
		sent := numbered("message", 30)
		q := r.declare(r.nodes[0], "q")
		with, without := r.holders(q.Group)
		publisher, consumer := r.client(without[0], q), r.client(without[0], q)
		consumer.consume()
		publisher.publish(sent[:20]...)
		consumer.got = consumer.got[:12]
		consumer.ackAll()
		publisher.publish(sent[20:]...)
		r.RunFor(500 * time.Millisecond)
		r.crash(with...)
		r.wreck(q, sent[5])
		r.start(with...)
		r.awaitWrecked()

		consumer.bodies = nil
		if _, entries := r.salvage(q, func() {}); entries != 1 {
			r.Fatalf("%d entries were given up", entries)
		}
		publisher.publish("<new>")
		var want []string
		for _, body := range slices.Delete(sent, 5, 6) {
			want = append(want, fmt.Sprint(body, "*"))
		}
		consumer.expect(append(want, "<new>")...)
		r.expectMended(4)
	})
}

func TestADrainThatAWreckHoldsUpEndsAfterTheSalvage(t *testing.T) {
	for _, backlog := range []int{20, 200} { // in the log, and in cold files
		eachSeed(t, 4, func(r *rig) {
			sent := padded("message", backlog)
			q := r.backlog(sent)
			r.wreck(q, nameOf(sent[15]))
			with, _ := r.holders(q.Group)
			r.do(r.nodes[0], meta.Drain{Selection: meta.Selection{Nodes: []string{with[2].name}}})
			r.awaitWrecked()
			lost, _ := r.salvage(q, func() {})
			r.converge(r.nodes[0])
			c := r.client(r.nodes[0], q)
			c.consume()
			c.expectAllBut(q, sent, lost)
		})
	}
}

// Each salvage starts from what the one before has left, in the same pages.
func TestAQueueWithOneCopyIsSalvagedAgainAndAgain(t *testing.T) {
	eachSeed(t, 1, func(r *rig) {
		sent := padded("message", 700)
		q, n, reported := r.backlog(sent), r.nodes[0], 0
		heads := slices.DeleteFunc(n.disk.Find([]byte("page")), func(s memdisk.Spot) bool { return !strings.Contains(s.Name, "cold") })
		for _, i := range r.Rand().Perm(4) {
			spot := heads[2+i/2] // The heads of two neighbouring pages, and a block in each.
			spot.Offset += 8192 * (i % 2)
			n.disk.Inflict(memdisk.FlippedBit, spot, 4, r.Rand())
			r.RunFor(time.Minute)
			messages, _ := r.salvage(q, func() {})
			reported += messages
		}
		// The messages of a block are reported again if their page then loses its head.
		stats, _ := n.Queues.Stats(q.Group)
		lost := len(sent) - stats.Ready
		if reported < lost || reported > lost+2*5 {
			r.Fatalf("%d messages were reported, and %d are gone", reported, lost)
		}
		c := r.client(n, q)
		c.consume()
		c.expectAllBut(q, sent, lost)
	})
}

// A copy that has just restarted has forgotten its damage, and calls it unrepaired only some seconds after finding it again.
func TestAWreckStaysOneWhenACopyThatHasJustRestartedLeads(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		sent := padded("message", 200)
		q := r.backlog(sent)
		r.wreck(q, nameOf(sent[50]))
		r.awaitWrecked()
		successor := r.leaderOf(q.Group) // Any other would hand the queue back to it at once.
		r.crash(successor)
		r.start(successor)
		r.RunFor(3 * time.Second)

		r.await("the handover", func() bool {
			from, to := r.leaderOf(q.Group), successor.Raft.Replica(q.Group).ID()
			from.loop.Post(func() { from.Raft.Replica(q.Group).HandOver(to) })
			return from == successor
		})
		for began := r.Now(); r.Now()-began < 10*time.Second; r.RunFor(100 * time.Millisecond) {
			list := call(r, r.nodes[0], func(done func(*meta.QueueList, error)) {
				r.nodes[0].Feed.Queues(meta.QueueQuery{VHost: q.VHost, Name: q.Name}, done)
			})
			if got := list.Queues[0]; got.Reason != meta.Wrecked {
				r.Fatalf("%v after the handover the queue is %s", r.Now()-began, got.State)
			}
		}
	})
}

func TestARecoveryFromACopyThatWasFillingSaysSoAndCanBeSalvaged(t *testing.T) {
	eachSeed(t, 7, func(r *rig) {
		q := r.declareApartFromTheMetadata()
		copies, others := r.holders(q.Group)
		survivor, via := copies[0], others[0]
		c, sent := r.client(via, q), padded("message", 3000)
		c.publish(sent[:10]...)
		r.RunFor(16 * time.Second)
		r.crash(survivor)
		c.publish(sent[10:]...)
		r.do(via, meta.SetMoves{BytesPerSecond: new(int64(64 << 10))})
		r.RunFor(30 * time.Second)
		r.start(survivor)
		r.await("the filling", func() bool { return survivor.Raft.Replica(q.Group).Filling() })
		r.await("a warning that it lags", func() bool { return r.warns(health.CopiesLagging) })
		if s := call(r, via, via.Feed.Status); s.Moves.BytesLeft == 0 {
			r.Errorf("the moves are %+v", s.Moves)
		}
		r.crash(copies[1:]...)
		r.RunFor(8 * time.Second)

		p := r.assess(via, q.Group, copies)
		if p.Survivor.LackingBytes == 0 || slices.Contains(p.Missing, survivor.Mesh.Self()) {
			r.Fatalf("the survivor lacks %d bytes, and %v are given up", p.Survivor.LackingBytes, p.Missing)
		}
		r.recover(via, p)
		r.leaderOf(q.Group)
		lost, _ := r.salvage(q, func() {})
		c.publish("later")
		c.consume()
		r.await("the rest", func() bool {
			c.ackNew()
			return slices.Contains(c.bodies, "later")
		})
		if got := len(c.bodies) - 1; lost == 0 || got+lost != len(sent) {
			r.Fatalf("of %d messages, %d were given up and %d delivered", len(sent), lost, got)
		}
	})
}

func TestARecoveryInTheMiddleOfADrainTakesNoLearnerForWhole(t *testing.T) {
	for name, votersLeft := range map[string]int{"beside a voter": 1, "alone": 0} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 9, func(r *rig) {
				voters, _ := r.keepQueuesOff()
				via := voters[0]
				q := r.declare(via, "q")
				c, sent := r.client(via, q), padded("message", 3000)
				c.publish(sent...)
				r.RunFor(16 * time.Second)
				copies, others := r.holders(q.Group)
				r.do(via, meta.SetMoves{BytesPerSecond: new(int64(64 << 10))})
				r.do(via, meta.Drain{Selection: meta.Selection{Nodes: []string{copies[0].name}}})
				var learner *machine
				r.await("the filling", func() bool {
					for _, n := range others {
						if g := n.Raft.Replica(q.Group); g != nil && g.Filling() {
							learner = n
						}
					}
					return learner != nil
				})
				r.RunFor(3 * time.Second)
				r.crash(copies[votersLeft:]...)
				r.RunFor(8 * time.Second)

				p := r.assess(via, q.Group, append(copies, learner))
				if alone := votersLeft == 0; p.Refusal != "" || (p.Survivor.Node == learner.Mesh.Self()) != alone || (p.Survivor.LackingBytes > 0) != alone {
					r.Fatalf("the assessment is %+v", p)
				}
				r.recover(via, p)
				r.leaderOf(q.Group)
				r.do(via, meta.SetMoves{BytesPerSecond: new(int64(64 << 20))})
				lost := 0
				if votersLeft == 0 {
					lost, _ = r.salvage(q, func() {})
				}
				c.publish("later")
				c.consume()
				r.await("the rest", func() bool {
					c.ackNew()
					return slices.Contains(c.bodies, "later")
				})
				if got := len(c.bodies) - 1; got == 0 || got+lost != len(sent) {
					r.Fatalf("of %d messages, %d were given up and %d delivered", len(sent), lost, got)
				}
			})
		})
	}
}
