package core

import (
	"bytes"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/registrar"
	"github.com/drover-mq/drover/internal/raft/member"
)

func risksLoss(text string) bool {
	return strings.Contains(text, "drover recover") || strings.Contains(text, "drover proceed-without")
}

// The old disk has copies whose every peer has left since. The metadata takes long to tell it so, as with a dense node.
func TestAnOldDiskWhoseCopiesHaveMovedIsNotAdvisedToRiskLoss(t *testing.T) {
	eachSeed(t, 6, func(r *rig) {
		q := r.declare(r.nodes[0], "q")
		r.RunFor(time.Second)
		holders, others := r.holders(q.Group)
		old := holders[0]
		restore := backUp(old)
		r.crash(old)
		r.drain(others[0], holders...)
		restore()
		var log bytes.Buffer
		old.flags = func(c *Config) { c.Log = slog.New(slog.NewTextHandler(&log, nil)) }
		r.island = map[string]bool{old.name: true}
		r.start(old)
		old.Feed.Start(uninformed{inventory{old.Steward, old.Core}})
		r.island = nil
		r.RunFor(20 * time.Second)
		if !strings.Contains(log.String(), "which have erased their own") {
			r.Fatalf("no copy has waited, so the scene shows nothing:\n%s", &log)
		}
		if risksLoss(log.String()) {
			r.Fatalf("the log advises a command that can lose data:\n%s", &log)
		}
	})
}

// uninformed hears nothing from the metadata about its copies.
type uninformed struct{ inventory }

func (uninformed) Placed(*meta.Queue)                 {}
func (uninformed) Removed(ident.Group, member.Config) {}

func TestStatusAdvisesARiskOnlyOnceNothingMoves(t *testing.T) {
	eachSeed(t, 7, func(r *rig) {
		q := r.declareApartFromTheMetadata()
		holders, _ := r.holders(q.Group)
		via := r.leaderOfMetadata()
		holders = slices.DeleteFunc(holders, func(n *machine) bool { return n == via })
		r.crash(holders[:2]...)
		remedy := func() string {
			blocked := call(r, via, via.Feed.Status).Blocked
			return append(blocked, meta.Blocked{})[0].Remedy
		}
		r.await("the queue is blocked", func() bool { return remedy() != "" })
		if risksLoss(remedy()) {
			r.Fatalf("at once, the remedy is %q", remedy())
		}
		if r.RunFor(health.StandstillAfter + 2*time.Second); !risksLoss(remedy()) {
			r.Fatalf("after a standstill, the remedy is %q", remedy())
		}
	})
}

// blackOutBesideADeadNode has all write, and all lose power. One voter stays away. Before the others start, meanwhile is given the second.
func (r *rig) blackOutBesideADeadNode(before, meanwhile func(n *machine)) (suspect *machine, doubts map[string]string) {
	q := r.declare(r.nodes[0], "q")
	holders, _ := r.holders(q.Group)
	dead, suspect := holders[0], holders[1]
	c := r.client(suspect, q)
	write := func() {
		for range 20 {
			c.publish("message")
			r.RunFor(200 * time.Millisecond)
		}
	}
	write()
	before(suspect)
	write()
	r.crash(r.nodes...)
	meanwhile(suspect)
	r.start(slices.DeleteFunc(slices.Clone(r.nodes), func(n *machine) bool { return n == dead })...)
	r.RunFor(15 * time.Second)
	doubts = map[string]string{}
	survey := call(r, suspect, func(done func(registrar.Survey, error)) {
		suspect.Registrar.Waits.Survey(func(s registrar.Survey) { done(s, nil) })
	})
	for _, e := range survey.Disks {
		if text := strings.Join(e.Doubts(), "; "); text != "" {
			doubts[suspect.Feed.Cluster().NodeName(e.Node)] = text
		}
	}
	if len(survey.Disks) == 0 {
		r.Fatal("no disk is in doubt")
	}
	return suspect, doubts
}

func onDevice(device uint64) func(*Config) {
	return func(c *Config) { c.Device = func() uint64 { return device } }
}

func TestTheEvidenceAfterABlackoutBesideADeadNode(t *testing.T) {
	nothing := func(*machine) {}
	expect := func(r *rig, suspect *machine, doubts map[string]string, want string) {
		r.Helper()
		warning := suspect.Health.Message(health.CopiesWaiting, "") + suspect.Health.Message(health.CopiesWaiting, registrar.MetadataSubject)
		if want == "" && (len(doubts) > 0 || !strings.Contains(warning, "No sign of that")) {
			r.Fatalf("the doubts are %v, and the warning is %q", doubts, warning)
		}
		if want != "" && (!strings.Contains(doubts[suspect.name], want) || !strings.Contains(warning, "does not speak for")) {
			r.Fatalf("the doubts are %v, want %q on %s; the warning is %q", doubts, want, suspect.name, warning)
		}
	}
	t.Run("a plain power cut", func(t *testing.T) {
		eachSeed(t, 5, func(r *rig) {
			suspect, doubts := r.blackOutBesideADeadNode(nothing, nothing)
			expect(r, suspect, doubts, "")
		}, onDevice(1))
	})
	t.Run("a disk that was put back", func(t *testing.T) {
		eachSeed(t, 5, func(r *rig) {
			var restore func()
			suspect, doubts := r.blackOutBesideADeadNode(func(n *machine) { restore = backUp(n) }, func(*machine) { restore() })
			expect(r, suspect, doubts, "known to be old")
		}, onDevice(1))
	})
	t.Run("a disk that was put back, and has caught up since", func(t *testing.T) {
		eachSeed(t, 7, func(r *rig) {
			for _, n := range r.nodes {
				if r.converge(r.metadataLeader()); slices.Contains(n.Feed.Cluster().Voters, n.Mesh.Self()) {
					continue
				}
				restore := backUp(n)
				r.declare(n, "since the backup of "+n.name)
				r.RunFor(3 * time.Second)
				r.crash(n)
				restore()
				r.start(n)
				r.RunFor(10 * time.Second)
			}
			suspect, doubts := r.blackOutBesideADeadNode(nothing, nothing)
			expect(r, suspect, doubts, "")
		}, onDevice(1))
	})
	t.Run("a disk that was copied", func(t *testing.T) {
		eachSeed(t, 5, func(r *rig) {
			suspect, doubts := r.blackOutBesideADeadNode(nothing, func(n *machine) { n.flags = onDevice(2) })
			expect(r, suspect, doubts, "another device")
		}, onDevice(1))
	})
	t.Run("a disk that only the dead node heard", func(t *testing.T) {
		eachSeed(t, 3, func(r *rig) {
			isolateTheThird := func(*machine) { r.nodes[2].cut = true }
			suspect, doubts := r.blackOutBesideADeadNode(isolateTheThird, nothing)
			expect(r, suspect, doubts, "after the others last heard it")
		}, onDevice(1))
	})
}

func TestASurveyHearsANodeThatIsJustStarting(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		asker, late := r.nodes[0], r.nodes[1]
		r.crash(late)
		r.RunFor(3 * time.Second)
		var survey *registrar.Survey
		asker.loop.Post(func() { asker.Registrar.Waits.Survey(func(s registrar.Survey) { survey = &s }) })
		r.RunFor(100 * time.Millisecond)
		r.start(late)
		r.await("the survey", func() bool { return survey != nil })
		if len(survey.Silent) > 0 {
			r.Fatalf("%v did not answer", survey.Silent)
		}
	})
}
