package controller_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
)

var (
	addClerk    = meta.PutUser{User: meta.User{Name: "clerk", PasswordHash: "old"}}
	deleteClerk = meta.DeleteUser{Name: "clerk"}
)

func (h *host) knowsClerk() bool {
	_, known := h.feed.Cluster().User("clerk")
	return known
}

// followers returns the hosts that do not lead the metadata.
func (r *rig) followers() []*host {
	return slices.DeleteFunc(slices.Clone(r.hosts), func(h *host) bool { return h == r.metaLeader() })
}

func TestARevocationIsAnsweredOnceEveryNodeKnows(t *testing.T) {
	r := newRig(t, 1, 7, 3)
	leader, late := r.metaLeader(), r.bystander()
	leader.do(addClerk)
	r.until("the user is known", time.Second, late.knowsClerk)

	late.cut = true
	r.world.After(300*time.Millisecond, func() { late.cut = false })
	if leader.do(deleteClerk); late.knowsClerk() {
		t.Error("the deletion was answered while a node still knows the user")
	}
}

func TestARevocationNamesTheNodesThatMayServeOnWithoutIt(t *testing.T) {
	r := newRig(t, 1, 5, 5)
	r.declare(20)
	leader, apart := r.metaLeader(), r.followers()[:2]
	leader.do(addClerk)
	apart[0].cut, apart[1].cut = true, true
	r.world.RunFor(5 * time.Second)

	leader.do(meta.PutUser{User: meta.User{Name: "newcomer"}}) // A grant waits for nobody.
	newPassword := meta.PutUser{User: meta.User{Name: "clerk", PasswordHash: "new"}}
	for _, cmd := range []meta.Command{newPassword, newPassword, deleteClerk, deleteClerk} {
		_, err := leader.try(cmd)
		if meta.KindOf(err) != meta.Incomplete || !strings.Contains(err.Error(), apart[0].name+", "+apart[1].name) {
			t.Errorf("%T was answered with %v", cmd, err)
		}
	}

	apart[0].cut, apart[1].cut = false, false
	r.until("both hear of it", 5*time.Second, func() bool { return !apart[0].knowsClerk() && !apart[1].knowsClerk() })
	if _, err := leader.try(deleteClerk); meta.KindOf(err) != meta.NotFound {
		t.Errorf("after the heal: %v", err)
	}
}

func TestAReplacedNodeStillCountsAsCompanyForOneThatIsCutOff(t *testing.T) {
	r := newRig(t, 1, 5, 5)
	r.declare(20)
	leader, apart := r.metaLeader(), r.followers()[:2]
	leader.do(addClerk)
	apart[0].cut, apart[1].cut = true, true
	r.world.RunFor(5 * time.Second)

	leader.do(meta.Admit{Selection: named(apart[1].name)})
	spare := &host{r: r, name: "n5", claim: apart[1].name, rack: apart[1].rack}
	r.hosts = append(r.hosts, spare)
	spare.wipe()
	spare.start()
	r.until("the spare joins", 5*time.Second, spare.feed.Synced)

	if _, err := leader.try(deleteClerk); meta.KindOf(err) != meta.Incomplete {
		t.Errorf("with a majority of some queues beyond the cut, the deletion was answered with %v", err)
	}
	apart[0].cut = false
	r.until("the other returns", 5*time.Second, func() bool { return !apart[0].knowsClerk() })
	if _, err := leader.try(deleteClerk); meta.KindOf(err) != meta.NotFound {
		t.Errorf("with only the replaced node away: %v", err)
	}
}

func TestOneDeadNodeDoesNotHoldUpARevocation(t *testing.T) {
	for _, deadFor := range []time.Duration{0, 2 * repairAfter} {
		r := newRig(t, 1, 3, 3)
		r.declare(5)
		r.metaLeader().do(addClerk)
		r.bystander().kill()
		r.world.RunFor(deadFor)
		r.metaLeader().do(deleteClerk)
	}
}

func TestACommandThatWaitedOutACutIsNotSentForADeletedUser(t *testing.T) {
	r := newRig(t, 1, 5, 5)
	leader, away := r.metaLeader(), r.bystander()
	leader.do(addClerk)
	r.until("the user is known", time.Second, away.knowsClerk)
	away.cut = true
	leader.do(deleteClerk)

	errDeleted := errors.New("the user is gone")
	wanted := func() error {
		if !away.knowsClerk() {
			return errDeleted
		}
		return nil
	}
	r.world.After(2*time.Second, func() { away.cut = false })
	_, err := await(r, func(done func(meta.Result, error)) {
		away.feed.DoIf(meta.PutUser{User: meta.User{Name: "ghost"}}, wanted, done)
	})
	if _, made := leader.feed.Cluster().User("ghost"); made || err != errDeleted {
		t.Errorf("made: %t; answered with %v", made, err)
	}
}

func TestADeadRackDoesNotHoldUpARevocation(t *testing.T) {
	r := newRig(t, 1, 24, 3)
	r.declare(100)
	r.metaLeader().do(addClerk)
	rack := r.metaLeader().rack
	for _, h := range r.hosts {
		if h.rack == rack {
			h.kill()
		}
	}
	r.world.RunFor(5 * time.Second)
	r.metaLeader().do(deleteClerk)
}

func TestAGrantThatOpenSessionsCanUseIsAnsweredOnceEveryNodeKnows(t *testing.T) {
	all := meta.PutPermission{Permission: meta.Permission{User: "clerk", VHost: "/", Configure: ".*", Write: ".*", Read: ".*"}}
	limit := meta.PutTopicPermission{Permission: meta.TopicPermission{User: "clerk", VHost: "/", Exchange: "amq.topic", Write: "^$", Read: "^$"}}
	tagged := func(tag string) meta.PutUser {
		return meta.PutUser{User: meta.User{Name: "clerk", PasswordHash: "old", Tags: []string{tag}}}
	}
	for name, scene := range map[string]struct {
		before []meta.Command
		grant  meta.Command
		waits  bool
	}{
		"no more topic permission":          {[]meta.Command{addClerk, all, limit}, meta.DeleteTopicPermissions{User: "clerk", VHost: "/"}, true},
		"a new tag":                         {[]meta.Command{addClerk}, tagged("impersonator"), true},
		"an operator's first permission":    {[]meta.Command{tagged("management")}, all, true},
		"a new operator":                    {nil, tagged("management"), false},
		"an application's first permission": {[]meta.Command{addClerk}, all, false},
	} {
		r := newRig(t, 1, 7, 3)
		leader, late := r.metaLeader(), r.bystander()
		for _, cmd := range scene.before {
			leader.do(cmd)
		}
		r.world.RunFor(time.Second)
		before := late.feed.Cluster().Version
		late.cut = true
		r.world.After(300*time.Millisecond, func() { late.cut = false })
		if leader.do(scene.grant); (late.feed.Cluster().Version > before) != scene.waits {
			t.Errorf("%s: at the answer, the late node knows of it: %v", name, !scene.waits)
		}
	}
}

func TestAGrantDoesNotFailForADeadNode(t *testing.T) {
	r := newRig(t, 1, 3, 3)
	r.metaLeader().do(addClerk)
	r.bystander().kill()
	r.metaLeader().do(meta.PutUser{User: meta.User{Name: "clerk", PasswordHash: "old", Tags: []string{"monitoring"}}})
}
