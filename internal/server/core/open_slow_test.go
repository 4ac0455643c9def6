package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-mq/drover/test/known"
)

func TestQueuesElectALeaderBesideAVoterWhoseSyncsOutlastTheDetector(t *testing.T) {
	known.Bug(t, "very-slow-copy-counts-as-down", "groups have a leader")
	const queues = 20
	r := newRig(t, 0, 3)
	dead, slow, sound := r.nodes[0], r.nodes[1], r.nodes[2]
	for i := range queues {
		r.declare(sound, fmt.Sprint("q", i))
	}
	r.converge(sound)
	slowDisk(r, slow, rhythm{length: 2700 * ms})
	r.every(100*ms, func() { slow.loop.Post(func() { slow.Log.Put("test", []byte{1}) }) })
	r.RunFor(20 * time.Second)
	r.crash(dead)
	r.RunFor(70 * time.Second)
	if led := sound.Leaders() + slow.Leaders(); led <= queues {
		t.Errorf("only %d groups have a leader", led)
	}
}
