package core

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/registrar"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/raft/wal"
)

// sentMessage is one publish through a node's broker.
type sentMessage struct {
	waryBase
	confirmed bool
	blocked   string
}

func (m *sentMessage) Published(_ uint64, _ int, saved bool) { m.confirmed = saved }
func (m *sentMessage) Blocked(string)                        {}

func (r *rig) sendThrough(n *machine, queue string) *sentMessage {
	m := new(sentMessage)
	n.loop.Post(func() {
		conn, refusal := n.Broker.Connect("admin", "/", func(*amqp.Error) {})
		if refusal != nil {
			r.Fatal(refusal)
		}
		conn.NotifyBlocked(func(reason string) { m.blocked = reason })
		conn.OpenChannel(m).Publish(amqp.NewMessage("", queue, nil, []byte("m")), false, 1)
	})
	r.RunFor(5 * time.Second)
	return m
}

// expectBlocked returns the publishes that wait.
func (r *rig) expectBlocked(nodes []*machine, rival ident.Node) (waiting []*sentMessage) {
	r.Helper()
	for _, n := range nodes {
		m := r.sendThrough(n, "q")
		if waiting = append(waiting, m); m.confirmed || m.blocked == "" {
			r.Fatalf("%s: confirmed is %v, and the publisher was told %q", n.name, m.confirmed, m.blocked)
		}
	}
	status := call(r, nodes[0], nodes[0].Feed.Status)
	advises := slices.ContainsFunc(status.Warnings, func(w health.Warning) bool { return strings.Contains(w.Message, rival.String()) })
	if status.Converged || status.Health != health.Critical || !advises {
		r.Fatalf("converged is %v, with the warnings %v", status.Converged, status.Warnings)
	}
	return waiting
}

func (r *rig) proceedWithoutNamed(via *machine, names ...string) {
	r.Helper()
	waits := via.Registrar.Waits
	call(r, via, func(done func(bool, error)) {
		waits.Survey(func(s registrar.Survey) {
			disks, err := s.Waivable(via.Feed.Cluster().Nodes, names)
			waits.ProceedWithout(disks, "test", func(registrar.Survey) { done(true, err) })
		})
	})
}

// newBlindFork is a fork whose machines rebooted between their snapshot and the joining, so that no mark disproves them.
// It is also just what a drill leaves, with the true disks in the place of the restored ones.
func newBlindFork(r *rig, later int, between func(*fork)) *fork {
	r.declare(r.nodes[0], "q")
	r.converge(r.nodes[0])
	f := &fork{rig: r, restored: slices.Clone(r.nodes), fatal: map[*machine]error{}}
	r.stop(f.restored...)
	restore := backUp(f.restored...)
	r.start(f.restored...)
	r.converge(f.restored[0])
	for range later {
		n := r.add(nil)
		r.await("a later node joins", n.Joined)
		f.later = append(f.later, n)
	}
	between(f)
	r.crash(r.nodes...)
	r.RunFor(time.Second) // A frame that is still on its way has a mark, and would expose a restored disk.
	restore()
	r.start(f.restored...)
	f.reboot(2)
	for _, n := range f.restored {
		if !r.sendThrough(n, "q").confirmed {
			r.Fatal("the restored machines do not serve")
		}
	}
	return f
}

func TestAHistoryThatMeetsAMemberOfAnotherConfirmsNothingUntilAnOperatorChooses(t *testing.T) {
	for name, size := range map[string]int{"three": 3, "seven": 7} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, size, func(r *rig) {
				f := newBlindFork(r, 1, (*fork).pause)
				member := f.later[0]
				r.start(member)
				rival := member.Mesh.Self()
				f.pause()
				r.expectBlocked(f.restored, rival)

				r.crash(r.nodes...)
				r.start(f.restored...)
				r.RunFor(time.Minute)
				waiting := r.expectBlocked(f.restored, rival)
				newcomer := r.add(nil)
				if f.pause(); newcomer.Joined() {
					r.Fatal("a new node has joined a history that may be false")
				}

				r.proceedWithoutNamed(f.restored[1], rival.String())
				r.await("the new node joins", newcomer.Joined)
				r.converge(f.restored[0])
				if f.pause(); slices.ContainsFunc(waiting, func(m *sentMessage) bool { return !m.confirmed || m.blocked != "" }) {
					r.Fatal("a publisher still waits")
				}
				r.start(member)
				if r.RunFor(time.Minute); !r.sendThrough(f.restored[0], "q").confirmed || member.Joined() {
					r.Error("the dismissed node has blocked publishers again, or has joined")
				}
			})
		})
	}
}

// The other history may have delivered the same messages, and had them acknowledged.
func TestEveryDeliveryIsFlaggedWhileThereAreTwoHistories(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		f := newBlindFork(r, 1, (*fork).pause)
		via, member := f.restored[0], f.later[0]
		isFlagged := func() bool {
			return call(r, via, func(done func(*broker.Delivery, error)) {
				conn, _ := via.Broker.Connect("admin", "/", func(*amqp.Error) {})
				conn.OpenChannel(new(sentMessage)).Get("q", true, func(d *broker.Delivery, _ *amqp.Error) { done(d, nil) })
			}).Redelivered
		}
		if isFlagged() {
			r.Fatal("a first delivery is flagged before the histories have met")
		}
		r.start(member)
		if f.pause(); !isFlagged() {
			r.Error("a delivery is not flagged")
		}
	})
}

// The later nodes have a leader, so they never ask the restored ones to let them join.
func TestRestoredVotersDoNotConfirmBesideTheTrueCluster(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		f := newBlindFork(r, 3, func(f *fork) {
			r.converge(f.later[0])
			r.drain(f.later[0], f.restored...)
		})
		f.reboot(3) // With the lower term, they would follow the true leader and learn that they are drained.
		r.island = map[string]bool{}
		for _, n := range f.later {
			r.island[n.name] = true
		}
		r.start(f.later...)
		r.converge(f.later[0])
		r.island = nil
		r.RunFor(20 * time.Second)
		r.expectBlocked(f.restored, f.later[0].Feed.Cluster().Leader) // It speaks to drained nodes too.
		if !r.sendThrough(f.later[0], "q").confirmed {
			r.Error("the true cluster does not confirm")
		}
	})
}

// The true leader has the higher term, so the restored voters follow it, and learn that they are drained.
// Now and then they have an election first, in a term above that one. They must then stop confirming, and keep what they have.
func TestRestoredVotersThatWereDrainedKeepWhatTheyConfirmed(t *testing.T) {
	for name, restarts := range map[string]int{"in the same run": 0, "after the true disks have had more runs": 6} {
		t.Run(name, func(t *testing.T) {
			var followed atomic.Int32
			t.Cleanup(func() {
				if followed.Load() < 6 {
					t.Errorf("they followed the true leader in only %d seeds", followed.Load())
				}
			})
			eachSeed(t, 3, func(r *rig) {
				f := newBlindFork(r, 3, func(f *fork) {
					for range restarts {
						r.stop(f.restored...)
						r.start(f.restored...)
						r.converge(f.later[0])
					}
					r.converge(f.later[0])
					r.drain(f.later[0], f.restored...)
					for range 5 {
						r.crash(f.later...)
						r.start(f.later...)
						r.converge(f.later[0])
					}
				})
				exposed := map[*machine]bool{}
				for _, n := range f.restored {
					n.flags = func(c *Config) { c.OnFatal = func(error) { exposed[n] = true } }
				}
				f.reboot(1)
				r.island = map[string]bool{}
				for _, n := range f.later {
					r.island[n.name] = true
				}
				r.start(f.later...)
				r.converge(f.later[0])
				r.island = nil
				for range 30 {
					r.RunFor(time.Second)
					for _, n := range f.restored {
						if exposed[n] {
							delete(exposed, n)
							r.crash(n)
							r.start(n)
						}
					}
				}
				if f.leadsInLaterTerm() {
					r.expectBlocked(f.restored, f.later[0].Feed.Cluster().Leader)
					for _, n := range f.restored {
						if n.Raft.Copies() < 2 && len(wal.ListAside(n.disk)) == 0 {
							r.Errorf("%s has neither its queue, nor set anything aside", n.name)
						}
					}
					if !r.sendThrough(f.later[0], "q").confirmed {
						r.Error("the true cluster does not confirm")
					}
					return
				}
				followed.Add(1)
				for _, n := range f.restored {
					if len(n.Raft.Replicas()) > 0 || len(wal.ListAside(n.disk)) == 0 {
						r.Errorf("%s has %d copies, and has set aside %v", n.name, len(n.Raft.Replicas()), wal.ListAside(n.disk))
					}
				}
			})
		})
	}
}

// leadsInLaterTerm reports whether a restored voter leads the metadata, in a later term than the true leader's.
func (f *fork) leadsInLaterTerm() bool {
	trueTerm := f.later[0].Raft.Replica(ident.MetaGroup).Term()
	return slices.ContainsFunc(f.restored, func(n *machine) bool {
		own := n.Raft.Replica(ident.MetaGroup)
		return own != nil && own.Leading() && own.Term() > trueTerm
	})
}

// A claim may be late, and its reporter may lag by any amount.
func TestAMemberIsNoRivalWhoeverReportsIt(t *testing.T) {
	eachSeed(t, 5, func(r *rig) {
		via, removed, replaced := r.nodes[0], r.nodes[3], r.nodes[4]
		ids := []ident.Node{r.nodes[1].Mesh.Self(), removed.Mesh.Self(), replaced.Mesh.Self()}
		r.drain(via, removed)
		r.do(via, meta.Remove{Selection: meta.Selection{Nodes: []string{removed.name}}})
		r.crash(replaced)
		replaced.disk = memdisk.New()
		r.start(replaced)
		r.await("the new disk joins", replaced.Joined)
		for _, id := range ids {
			if r.do(via, meta.NoteRival{Rival: meta.Rival{ID: id}}).Changed {
				r.Errorf("%v counts as a rival", id)
			}
		}
	})
}

// The drill's disks go on with the runs of the true ones, and get further in them.
func TestADrillSetsNothingAsideWhereDisksAreTrusted(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		q := r.declare(r.nodes[0], "q")
		f := &fork{rig: r, restored: slices.Clone(r.nodes), fatal: map[*machine]error{}}
		for _, n := range f.restored {
			n.flags = func(c *Config) { c.TrustDisk, c.OnFatal = true, func(err error) { f.fatal[n] = err } }
		}
		r.converge(r.nodes[0])
		r.stop(r.nodes...)
		putBack := backUp(f.restored...)
		r.start(f.restored...)
		r.converge(f.restored[0])
		f.later = []*machine{r.add(nil)}
		r.await("the member joins", f.later[0].Joined)
		r.client(f.later[0], q).publish(slices.Repeat([]string{"drill"}, 300)...)
		f.pause()
		r.crash(r.nodes...)
		putBack()
		r.start(f.restored...)
		r.converge(f.restored[0])
		for range 3 {
			if f.pause(); f.meet(f.restored[0]) {
				r.Fatal("a true voter has set its files aside")
			}
		}
	})
}
