package core

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/registrar"
)

// withClerk returns three nodes that have all saved the administrator "clerk".
func withClerk(t *testing.T) *rig {
	r := newRig(t, 1, 3)
	stored, err := auth.HashPassword("secret")
	r.must(err)
	for _, name := range []string{"chief", "clerk"} {
		r.do(r.nodes[0], meta.PutUser{User: meta.User{Name: name, PasswordHash: stored, Tags: []string{"administrator"}}})
	}
	r.do(r.nodes[0], meta.PutPermission{Permission: meta.Permission{User: "clerk", VHost: "/"}})
	r.converge(r.nodes[0])
	r.RunFor(5 * time.Second)
	return r
}

// logIn does for the clerk what a gateway does. The result is set once it has been judged.
func logIn(n *machine) (isJudged, isAdmitted *bool) {
	isJudged, isAdmitted = new(bool), new(bool)
	judge := func() {
		_, refusal := n.Broker.Connect("clerk", "/", func(*amqp.Error) {})
		*isJudged, *isAdmitted = true, refusal == nil
	}
	if n.Feed.MayLackRevocation() {
		n.loop.Post(func() { n.Feed.CatchUp(judge) })
	} else {
		n.loop.Post(judge)
	}
	return isJudged, isAdmitted
}

func TestAThawedNodeAdmitsNoUserWhoWasDeletedMeanwhile(t *testing.T) {
	for _, frozenFor := range []time.Duration{0, 3 * time.Second, 20 * time.Second} {
		for _, freezesAgain := range []bool{false, true} {
			for _, isLeader := range []bool{false, true} {
				r := withClerk(t)
				n := r.metadataLeader()
				if !isLeader {
					n = except(r.nodes, n)[0]
				}
				n.loop.Pause()
				r.RunFor(frozenFor)
				via := except(r.nodes, n)[0]
				r.do(via, meta.DeleteUser{Name: "clerk"})
				isJudged, isAdmitted := logIn(n)
				n.loop.Resume()
				if freezesAgain { // For longer than its question waits.
					r.RunFor(time.Microsecond)
					n.loop.Pause()
					r.RunFor(5 * time.Second)
					n.loop.Resume()
				}
				r.RunFor(2 * time.Second)
				if !*isJudged || *isAdmitted || n.Feed.MayLackRevocation() {
					t.Errorf("frozen for %v, again %v, as leader %v: judged %v, admitted %v, still behind %v",
						frozenFor, freezesAgain, isLeader, *isJudged, *isAdmitted, n.Feed.MayLackRevocation())
				}
			}
		}
	}
}

func TestAThawedNodeTakesLoginsWhileTheMetadataIsDown(t *testing.T) {
	r := withClerk(t)
	n := r.nodes[0]
	if n.Feed.MayLackRevocation() {
		t.Error("a node that has always run makes logins wait")
	}
	n.loop.Pause()
	r.crash(r.nodes[1:]...)
	r.RunFor(3 * time.Second)
	_, isAdmitted := logIn(n)
	n.loop.Resume()
	r.RunFor(4 * time.Second)
	if !*isAdmitted || n.Feed.MayLackRevocation() {
		t.Errorf("admitted %v, still behind %v", *isAdmitted, n.Feed.MayLackRevocation())
	}
}

func TestADeletedUserStaysDeletedThroughACrashOfEveryNode(t *testing.T) {
	for _, stall := range []time.Duration{0, 800 * ms} {
		for alone := range 3 {
			r := withClerk(t)
			r.stallDisk(r.nodes[alone], stall)
			r.do(r.nodes[0], meta.DeleteUser{Name: "clerk"})
			r.crash(r.nodes...)
			r.start(r.nodes[alone])
			r.RunFor(5 * time.Second)
			known := r.nodes[alone].Feed.Cluster().Remembered
			if len(known) == 0 || slices.ContainsFunc(known, func(u meta.User) bool { return u.Name == "clerk" }) {
				t.Errorf("node %d, whose disk stalled for %v, knows %v", alone, stall, known)
			}
		}
	}
}

func TestASurveyBringsTheOperatorsThatItsNodeHasMissed(t *testing.T) {
	r := withClerk(t)
	r.RunFor(5 * time.Second)
	stale := except(r.nodes, r.metadataLeader())[0]
	others := except(r.nodes, stale)
	r.crash(stale)
	r.RunFor(time.Minute)
	r.do(others[0], meta.DeleteUser{Name: "clerk"})
	r.crash(others...)
	for _, n := range r.nodes {
		n.anchor = nil
	}
	r.start(stale, others[0])
	survey := func(n *machine) registrar.Survey {
		return call(r, n, func(done func(registrar.Survey, error)) {
			n.Registrar.Waits.Survey(func(s registrar.Survey) { done(s, nil) })
		})
	}
	isClerk := func(u meta.User) bool { return u.Name == "clerk" }
	s := survey(stale)
	if known, _ := stale.Feed.Cluster().KnownOperators(); !slices.ContainsFunc(known, isClerk) {
		t.Fatal("the node has not missed the deletion")
	}
	if s.Later == nil || len(s.Later.Users) == 0 || slices.ContainsFunc(s.Later.Users, isClerk) || !s.HasMajorityOf(stale.Feed.Cluster().Voters) {
		t.Errorf("the survey is %+v", s)
	}
	if s := survey(others[0]); s.Later != nil {
		t.Errorf("the older operators count as later: %+v", s.Later)
	}
}

func TestAWaiverAtAMinorityTakesEffectOnceTheVotersConfirmItsUser(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		r := newRig(t, 1, 3)
		ann := meta.User{Name: "ann", PasswordHash: "hash", Tags: []string{"administrator"}}
		r.do(r.nodes[0], meta.PutUser{User: ann})
		r.do(r.nodes[0], meta.PutUser{User: meta.User{Name: "bob", PasswordHash: "hash", Tags: ann.Tags}})
		r.RunFor(5 * time.Second)
		stale := except(r.nodes, r.metadataLeader())[0]
		other, dead := except(r.nodes, stale)[0], except(r.nodes, stale)[1]
		given := []ident.Node{dead.Mesh.Self()}
		r.crash(stale)
		if r.RunFor(10 * time.Second); isDeleted {
			r.do(other, meta.DeleteUser{Name: "ann"})
		}
		other.cut = true
		r.crash(dead)
		r.start(stale)
		call(r, stale, func(done func(bool, error)) {
			stale.Registrar.Waits.ProceedOnceConfirmed(given, "ann", ann, func(registrar.Survey) { done(true, nil) })
		})
		isAwaited := func() bool {
			s := call(r, stale, func(done func(registrar.Survey, error)) {
				stale.Registrar.Waits.Survey(func(s registrar.Survey) { done(s, nil) })
			})
			_, is := s.Waits[given[0]]
			return is
		}
		if r.RunFor(time.Minute); !isAwaited() {
			t.Fatal("the waiver has taken effect at a minority")
		}
		other.cut = false
		if r.RunFor(10 * time.Second); isAwaited() != isDeleted {
			t.Errorf("its user was deleted: %v, and the waiver has taken effect: %v", isDeleted, isDeleted)
		}
	}
}

func TestADeferredWaiverIsAuditedAlthoughItsNodeRestarts(t *testing.T) {
	r := newRig(t, 1, 3)
	r.converge(r.nodes[0])
	asked, given := r.nodes[0], []ident.Node{r.nodes[2].Mesh.Self()}
	r.crash(r.nodes[1:]...)
	call(r, asked, func(done func(bool, error)) {
		asked.Registrar.Waits.ProceedOnceConfirmed(given, "ann", meta.User{Name: "ann"}, func(registrar.Survey) { done(true, nil) })
	})
	r.crash(asked)
	r.start(r.nodes...)
	r.converge(asked)
	r.RunFor(5 * time.Second)
	if audit := call(r, asked, asked.Feed.Audit); !slices.ContainsFunc(audit, func(e meta.AuditEntry) bool { return e.By == "ann" }) {
		t.Errorf("the audit has %+v", audit)
	}
}
