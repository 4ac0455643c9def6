package gateway

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
)

func TestALoginIsJudgedByWhatTheMetadataKnows(t *testing.T) {
	var r *rig
	var current *meta.Cluster
	var asked atomic.Int32
	r = newRig(t, Options{CatchUp: func(context.Context) {
		asked.Add(1)
		r.users.Store(current)
	}})
	users, permissions := r.users.Load().Listed().Users, []meta.Permission{{User: "ann", VHost: "/"}}
	current = &meta.Cluster{Access: meta.ListedAccess{Users: users, Permissions: permissions}.Access()}
	for name, scene := range map[string]struct {
		known     meta.ListedAccess
		questions int32
	}{
		"all":           {*current.Listed(), 0},
		"no permission": {meta.ListedAccess{Users: users}, 1},
		"no user":       {meta.ListedAccess{Users: users[1:]}, 1},
	} {
		r.users.Store(&meta.Cluster{Access: scene.known.Access()})
		asked.Store(0)
		r.open()
		if asked.Load() != scene.questions {
			t.Errorf("a node that knows %s has asked %d times before it opened", name, asked.Load())
		}
	}

	asked.Store(0)
	c := r.socket(r.addr).greet()
	c.send(0, plain("ann", "wrong"))
	same(t, next[*amqp.ConnectionClose](c).Code, uint16(amqp.AccessRefused))
	same(t, asked.Load(), int32(1))
}

func TestANodeThatMayLackARevocationAsksBeforeItAcceptsALogin(t *testing.T) {
	var started atomic.Pointer[rig]
	r := newRig(t, Options{
		MayLackRevocation: func() bool { return true },
		CatchUp: func(context.Context) {
			started.Load().users.Store(&meta.Cluster{Access: meta.ListedAccess{Users: []meta.User{{Name: "bob"}}}.Access()})
		},
	})
	started.Store(r)
	c := r.socket(r.addr).greet()
	c.send(0, plain("ann", "secret"))
	same(t, next[*amqp.ConnectionClose](c).Code, uint16(amqp.AccessRefused))
}
