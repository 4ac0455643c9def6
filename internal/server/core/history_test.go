package core

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/raft/wal"
)

// All voters go back to before a member joined, and serve. The member knew their lost runs, which proves it to them.
func TestVotersThatHaveForgottenAMemberStopWhenTheyMeetIt(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		voters := r.nodes[:3:3]
		restore := backUp(voters...)
		member := r.add(nil)
		r.await("the member joins", member.Joined)
		r.RunFor(5 * time.Second)
		r.crash(r.nodes...)
		restore()
		disproved := 0
		for _, n := range voters {
			n.flags = func(c *Config) {
				c.OnFatal = func(err error) {
					if errors.Is(err, ErrUntrustedDisk) {
						disproved++
					}
				}
			}
		}
		r.start(voters...)
		r.converge(voters[0])
		r.start(member)
		r.await("a voter is disproved", func() bool { return disproved > 0 })
	})
}

// fork is a cluster whose first nodes have been restored to before others joined, and serve as a second history.
type fork struct {
	*rig
	restored, later []*machine
	// fatal has the cause for each restored node that has stopped itself.
	fatal map[*machine]error
}

// newFork leaves the later nodes off. between runs after they have joined.
func newFork(r *rig, later int, between func(*fork)) *fork {
	f := &fork{rig: r, restored: slices.Clone(r.nodes), fatal: map[*machine]error{}}
	restore := backUp(f.restored...)
	for range later {
		n := r.add(nil)
		r.await("a later node joins", n.Joined)
		f.later = append(f.later, n)
	}
	between(f)
	r.crash(r.nodes...)
	restore()
	for _, n := range f.restored {
		n.flags = func(c *Config) { c.RepairAfter, c.OnFatal = 20*time.Second, func(err error) { f.fatal[n] = err } }
	}
	r.start(f.restored...)
	r.converge(f.restored[0])
	return f
}

func (f *fork) pause() { f.RunFor(5 * time.Second) }

func (f *fork) reboot(times int) {
	for range times {
		f.crash(f.restored...)
		f.start(f.restored...)
		f.converge(f.restored[0])
	}
}

// meet lets the first of the later nodes reach n alone. If n is disproved, it does as a real node does.
func (f *fork) meet(n *machine) (isDisproved bool) {
	member, lose := f.later[0], f.net.Lose
	f.net.Lose = func(from, to string) bool {
		return (from == member.name || to == member.name) && from != n.name && to != n.name
	}
	f.start(member)
	f.RunUntil(time.Minute, func() bool { return f.fatal[n] != nil })
	f.crash(member)
	f.net.Lose = lose
	cause := f.fatal[n]
	if cause == nil {
		return false
	}
	delete(f.fatal, n)
	f.crash(n)
	if isDisproved = errors.Is(cause, ErrUntrustedDisk); isDisproved {
		f.must(SetAside(n.disk, f.NewLoop(), cause))
	}
	f.start(n)
	return isDisproved
}

func (f *fork) disproveOneByOne() {
	voters, _ := f.holders(ident.MetaGroup)
	for _, n := range voters {
		f.meet(n)
		f.RunFor(time.Minute)
	}
}

func (f *fork) expectEnded() {
	f.Helper()
	if slices.ContainsFunc(f.restored, func(n *machine) bool { return n.Feed.Connected() }) {
		f.Error("the second history still has a leader")
	}
}

// With four or seven nodes, the second history has others that it could make voters.
func TestASecondHistoryEndsThoughItsVotersAreDisprovedOneByOne(t *testing.T) {
	for name, size := range map[string]int{"three": 3, "four": 4, "seven": 7} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, size, func(r *rig) {
				f := newFork(r, 1, (*fork).pause)
				f.disproveOneByOne()
				f.expectEnded()
			})
		})
	}
}

func TestASecondHistoryIsDisprovedThoughItsMachinesHaveRebootedSince(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		f := newFork(r, 1, (*fork).pause)
		f.reboot(3)
		f.disproveOneByOne()
		f.expectEnded()
	})
}

func TestAMemberThatIsKilledJustAfterItHasJoinedDisprovesASecondHistory(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		f := newFork(r, 1, func(f *fork) { f.RunFor(40 * time.Millisecond) })
		f.disproveOneByOne()
		f.expectEnded()
	})
}

// The true history lives on, on the later nodes. The second one has the higher terms.
func TestADisprovedNodeJoinsTheTrueHistory(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		f := newFork(r, 3, func(f *fork) {
			r.converge(f.later[0])
			r.drain(f.later[0], f.restored...)
		})
		f.reboot(3)
		n := f.restored[0]
		if !f.meet(n) {
			r.Fatal("the voter was not disproved")
		}
		if r.RunFor(time.Minute); n.Joined() {
			r.Fatal("the node has joined the history that it had left")
		}
		r.net.Lose = func(from, to string) bool {
			isLater := func(name string) bool { return name >= f.later[0].name }
			return isLater(from) != isLater(to) && from != n.name && to != n.name
		}
		for _, later := range f.later {
			later.flags = func(c *Config) { c.Seeds = []string{n.name} }
		}
		r.start(f.later...)
		r.await("the node joins", n.Joined)
		r.RunFor(time.Minute)
		if _, known := n.Feed.Cluster().Node(f.later[0].Mesh.Self()); !known || !n.Feed.Connected() {
			r.Error("the node does not follow the true history")
		}
	})
}

// returnBesideASecondHistory starts the true voters while the restored ones run. A node that is disproved stops.
func (r *rig) returnBesideASecondHistory(reboots int) {
	f := newFork(r, 3, func(f *fork) {
		r.converge(f.later[0])
		r.drain(f.later[0], f.restored...)
	})
	f.reboot(reboots)
	r.start(f.later...)
	isServed := func() bool {
		for _, n := range f.restored {
			if f.fatal[n] != nil && n.running {
				r.crash(n)
			}
		}
		return !slices.ContainsFunc(f.later, func(n *machine) bool { return !n.Feed.Connected() })
	}
	if !r.RunUntil(5*time.Minute, isServed) {
		r.Error("the true voters do not reach their leader")
	}
}

func TestTheTrueVotersServeBesideASecondHistory(t *testing.T) {
	eachSeed(t, 3, func(r *rig) { r.returnBesideASecondHistory(0) })
}

func TestTheTrueVotersServeBesideASecondHistoryWithHigherTerms(t *testing.T) {
	eachSeed(t, 3, func(r *rig) { r.returnBesideASecondHistory(6) })
}

// One disproof sets aside one disk, and an operator can overrule it.
func TestADisprovedNodeJoinsOnceItsOperatorChoosesToKeepTheHistory(t *testing.T) {
	for name, choose := range map[string]func(*fork, *machine){
		"by moving the files away": func(f *fork, n *machine) {
			for _, a := range wal.ListAside(n.disk) {
				if strings.Contains(a.Name, "-disproved-") {
					f.must(wal.DropAside(n.disk, a.Name))
				}
			}
		},
		"by wiping the disk": func(f *fork, n *machine) {
			f.crash(n)
			n.disk = memdisk.New()
			f.start(n)
		},
		"by founding another cluster": func(f *fork, _ *machine) {
			others := f.restored[:2]
			f.crash(f.restored...)
			others[0].disk, others[1].disk = memdisk.New(), memdisk.New()
			f.start(f.restored...)
			call(f.rig, others[0], func(done func(bool, error)) { others[0].Init(meta.User{Name: "admin"}, done) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 3, func(r *rig) {
				f := newFork(r, 1, (*fork).pause)
				n := f.restored[2]
				f.meet(n)
				if r.RunFor(time.Minute); n.Joined() || len(f.fatal) > 0 {
					r.Fatalf("has joined: %v; others that have stopped: %v", n.Joined(), f.fatal)
				}
				choose(f, n)
				r.await("the node joins", func() bool { return n.Joined() })
				r.converge(n)
			})
		})
	}
}

// The backups run for a while, as in a drill, and a node joins them. The true disks have never gone back.
func TestAMemberOfAStartedBackupDisprovesNoTrueVoter(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		f := &fork{rig: r, restored: slices.Clone(r.nodes)}
		startBackups := backUp(f.restored...)
		f.reboot(3)
		r.crash(r.nodes...)
		putBack := backUp(f.restored...)
		startBackups()
		r.start(f.restored...)
		r.converge(f.restored[0])
		member := r.add(nil)
		r.await("the member joins", member.Joined)
		f.pause()
		r.crash(r.nodes...)
		putBack()
		for _, n := range f.restored {
			n.flags = func(c *Config) { c.OnFatal = func(err error) { r.Errorf("%s stopped: %v", n.name, err) } }
		}
		r.start(f.restored...)
		r.converge(f.restored[0])
		r.start(member)
		r.RunFor(time.Minute)
	})
}

func TestASecondHistoryIsDisprovedThoughItsMachinesRebootedBeforeTheyWereRestored(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		f := newFork(r, 1, func(f *fork) {
			f.pause()
			f.reboot(2)
			f.pause()
		})
		f.meet(f.restored[0]) // This only shows it a later run of its disk, and it starts again.
		if f.pause(); !f.meet(f.restored[0]) {
			r.Error("the voter is not disproved")
		}
	})
}
