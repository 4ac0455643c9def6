package core

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/control/meta"
)

// stallDisk makes all work on a node's disk wait until some time has passed.
func (r *rig) stallDisk(n *machine, length time.Duration) {
	end := r.Now() + length
	n.loop.WorkDelay = func() time.Duration { return max(end-r.Now(), 0) + 500*time.Microsecond }
	n.loop.Post(func() { n.Log.Put("test", []byte{1}) })
}

// breakDisk makes every write fail for some time.
func (r *rig) breakDisk(n *machine, length time.Duration) {
	n.disk.Intercept(func(memdisk.Op, string) error { return syscall.EIO })
	r.After(length, func() { n.disk.Intercept(nil) })
	n.loop.Post(func() { n.Log.Put("test", []byte{1}) })
}

func eachStoppedDisk(t *testing.T, size int, test func(r *rig, stop func(*machine, time.Duration))) {
	t.Run("hangs", func(t *testing.T) { eachSeed(t, size, func(r *rig) { test(r, r.stallDisk) }) })
	t.Run("fails", func(t *testing.T) { eachSeed(t, size, func(r *rig) { test(r, r.breakDisk) }) })
}

func (r *rig) anyNode() *machine { return r.nodes[r.Rand().IntN(len(r.nodes))] }

func (n *machine) knows(user string) bool {
	_, known := n.Feed.Cluster().User(user)
	return known
}

func TestANodeWhoseDiskHasStoppedLetsItsClientsGo(t *testing.T) {
	for _, size := range []int{3, 7} {
		eachStoppedDisk(t, size, func(r *rig, stop func(*machine, time.Duration)) {
			n := r.anyNode()
			stop(n, time.Minute)
			r.expectCutOff(5 * time.Second)
			r.RunFor(2 * time.Second)
			r.expectCutOff(53*time.Second+stalledOffLasts/2, n)
			r.RunFor(stalledOffLasts)
			r.expectCutOff(time.Minute)
		})
	}
}

func TestARevocationIsAnsweredOnlyOnceANodeWithAStoppedDiskKnows(t *testing.T) {
	eachStoppedDisk(t, 7, func(r *rig, stop func(*machine, time.Duration)) {
		n := r.anyNode()
		others := except(r.nodes, n)
		r.do(n, meta.PutUser{User: meta.User{Name: "clerk"}})
		if r.Rand().IntN(2) == 0 {
			r.crash(others[1])
		}
		stop(n, time.Minute)
		r.RunFor(time.Duration(r.Rand().Int64N(int64(8 * time.Second))))
		if r.do(others[0], meta.DeleteUser{Name: "clerk"}); n.knows("clerk") {
			r.Fatal("the deletion was answered, and the node still knows the user")
		}
	})
}

func TestANodeThatWakesWithAStalledDiskHearsOfARevocation(t *testing.T) {
	eachSeed(t, 4, func(r *rig) {
		n := r.anyNode()
		via := except(r.nodes, n)[0]
		r.do(n, meta.PutUser{User: meta.User{Name: "clerk"}})
		r.stallDisk(n, time.Minute)
		r.RunFor(3 * time.Second)
		n.loop.Pause()
		r.RunFor(3 * time.Second)
		r.do(via, meta.DeleteUser{Name: "clerk"})
		n.loop.Resume()
		if r.RunFor(time.Second); n.knows("clerk") {
			r.Fatal("the node still knows the user")
		}
	})
}

func TestNoNodeLetsItsClientsGoWhenAllDisksStallTogether(t *testing.T) {
	for _, size := range []int{1, 3, 7} {
		eachSeed(t, size, func(r *rig) {
			for _, n := range r.nodes {
				r.stallDisk(n, time.Minute+time.Duration(r.Rand().Int64N(int64(2*time.Second))))
			}
			r.expectCutOff(2 * time.Minute)
		})
	}
}

func TestANodeWhoseEverySyncTakesSecondsLetsItsClientsGo(t *testing.T) {
	eachSeed(t, 4, func(r *rig) {
		n := r.anyNode()
		slowDisk(r, n, rhythm{length: 4200 * ms})
		r.every(100*ms, func() { n.loop.Post(func() { n.Log.Put("test", []byte{1}) }) })
		r.RunFor(10 * time.Second)
		r.expectCutOff(time.Minute, n)
	})
}

func TestDisksThatStallAlikeAtDifferentMomentsCloseNoNodeForGood(t *testing.T) {
	for _, h := range []rhythm{{3500 * ms, 8 * time.Second}, {4500 * ms, 12 * time.Second}, {4 * time.Second, 4500 * ms}, {7 * time.Second, 15 * time.Second}} {
		for _, size := range []int{3, 5, 7} {
			t.Run(fmt.Sprint(h, " on ", size), func(t *testing.T) {
				t.Parallel()
				r := newRig(t, 1, size)
				for i, n := range r.nodes {
					r.After(h.period*time.Duration(i)/time.Duration(size), func() { stallingDisk(r, n, h) })
				}
				if h.length < stalledOffAfter+2*time.Second {
					r.expectCutOff(2 * h.period)
				} else {
					r.RunFor(2 * h.period) // The first to stall cannot know that the others will.
				}
				r.expectCutOff(3 * time.Minute)
			})
		}
	}
}

func TestADiskThatStaysHungAfterASharedStallLetsItsClientsGo(t *testing.T) {
	eachSeed(t, 5, func(r *rig) {
		n := r.anyNode()
		for _, other := range except(r.nodes, n) {
			r.stallDisk(other, 5*time.Second)
		}
		r.stallDisk(n, time.Hour)
		r.RunFor(13 * time.Second)
		r.expectCutOff(2*time.Minute, n)
	})
}

func TestLeadersStayWhenAllDisksStallTogether(t *testing.T) {
	for _, h := range []rhythm{{2010 * ms, 70 * time.Second}, {3 * time.Second, 10 * time.Second}, {8 * time.Second, 9 * time.Second}, {20 * time.Second, 45 * time.Second}} {
		for _, size := range []int{3, 7} {
			t.Run(fmt.Sprint(h, " on ", size), func(t *testing.T) {
				t.Parallel()
				r := newRig(t, 1, size)
				r.newStopwatch(r.nodes)
				before := r.campaigns()
				r.every(h.period, func() {
					for _, n := range r.nodes {
						r.stallDisk(n, h.length+r.upTo(200*ms)())
					}
				})
				if r.RunFor(100 * time.Second); r.campaigns() > before {
					t.Errorf("there were %d campaigns", r.campaigns()-before)
				}
			})
		}
	}
}

func TestALeaderWhoseDiskStaysHungIsReplacedBesideAVoterWhoseSyncsAreSlow(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		hung := r.metadataLeader()
		slow, sound := except(r.nodes, hung)[0], except(r.nodes, hung)[1]
		slowDisk(r, slow, rhythm{length: 1500 * ms})
		r.every(100*ms, func() { slow.loop.Post(func() { slow.Log.Put("test", []byte{1}) }) })
		r.stallDisk(hung, time.Hour)
		if r.RunFor(25 * time.Second); slow.Mesh.Alive(hung.Mesh.Self()) || sound.Leaders()+slow.Leaders() == 0 {
			r.Fatal("the others still wait for it")
		}
	})
}
