package rawnode

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/ident"
)

// whim does one random thing to a group.
func (g *group) whim(random *rand.Rand) {
	id, other := 1+random.Uint64N(5), ident.Replica(1+random.IntN(5))
	switch n := g.nodes[id]; random.IntN(12) {
	case 0:
		n.Campaign()
	case 1:
		g.cut[id] = true
	case 2, 3:
		clear(g.cut)
	case 4:
		n.Transfer(other)
	case 5:
		n.ReportUnreachable(other)
	case 6:
		n.ForgetLeader()
	case 7:
		n.CancelTransfer()
	case 8:
		if uint64(other) != id {
			n.Step(raftpb.Message{Type: raftpb.MsgHeartbeatResp, From: uint64(other), Term: n.Status().Term})
		}
	default:
		for id := uint64(1); id <= 5; id++ {
			_ = g.nodes[id].Propose([]byte("x"))
		}
	}
	g.settle()
}

func TestAGroupThatSleepsWheneverItCanDoesWhatOneThatNeverSleepsDoes(t *testing.T) {
	slept := map[raft.StateType]int{}
	for seed := range uint64(100) {
		awake, drowsy := newGroup(t), newGroup(t)
		for _, n := range awake.nodes {
			n.Wake()
		}
		first, second := rand.New(rand.NewPCG(seed, 0)), rand.New(rand.NewPCG(seed, 0))
		for step := range 100 {
			awake.sent, drowsy.sent = nil, nil
			awake.whim(first)
			drowsy.whim(second)
			same := reflect.DeepEqual(awake.sent, drowsy.sent) && reflect.DeepEqual(awake.stored, drowsy.stored)
			for id, n := range drowsy.nodes {
				if n.Sleep(); n.Dormant() {
					slept[n.Status().RaftState]++
				}
				same = same && n.Status() == awake.nodes[id].Status()
			}
			if !same {
				t.Fatalf("seed %d: the groups differ after step %d", seed, step)
			}
		}
	}
	if slept[raft.StateLeader] < 100 || slept[raft.StateFollower] < 100 {
		t.Errorf("too few slept: %v", slept)
	}
}

func BenchmarkSleepAndWake(b *testing.B) {
	g := newGroup(nil)
	g.campaign(1)
	g.commits(1)
	for name, n := range map[string]*Node{"leader": g.nodes[1], "follower": g.nodes[2]} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if n.Sleep(); !n.Dormant() {
					b.Fatal("it does not sleep")
				}
				n.Wake()
			}
		})
	}
}
