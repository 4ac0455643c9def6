package core

import (
	"path"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/disk"
	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/raft/wal"
	"github.com/drover-mq/drover/internal/server/salvage"
)

// tailInLog is a number of padded messages that stay in the log however long they rest.
const tailInLog = 24

// stored returns messages as a gateway stores them, so that salvage can read them.
func stored(bodies []string) (messages []string) {
	for _, body := range bodies {
		messages = append(messages, string(amqp.NewMessage("", "q", nil, []byte(body))))
	}
	return messages
}

// subdirectory is as much of a disk as salvage reads.
type subdirectory struct {
	disk.FS
	dir string
}

func (s subdirectory) OpenRead(name string) (disk.File, error) {
	return s.FS.OpenRead(path.Join(s.dir, name))
}

func (s subdirectory) List(dir string) ([]string, error) { return s.FS.List(path.Join(s.dir, dir)) }

// expectSetAside requires a message to be among the files that a node has set aside.
func (r *rig) expectSetAside(n *machine, body string) {
	r.Helper()
	found := false
	for _, aside := range wal.ListAside(n.disk) {
		_, err := salvage.Read(subdirectory{n.disk, aside.Name}, 0, salvage.Filter{Queue: "q"}, func(m *salvage.Message) error {
			found = found || string(m.Body) == body
			return nil
		})
		r.must(err)
	}
	if !found {
		r.Fatalf("%s had the only sound copy of %s, and has lost it", n.name, nameOf(body))
	}
}

// rejectAsDeadLetters has all of a queue's messages die, and wait for a target that takes none.
func (r *rig) rejectAsDeadLetters(q *meta.Queue) {
	r.declare(r.nodes[0], "target")
	for _, p := range []meta.Policy{
		{Name: "target", Definition: amqp.Table{"max-length": 0, "overflow": "reject-publish"}},
		{Name: q.Name, Definition: amqp.Table{"max-length": 0, "dead-letter-exchange": "", "dead-letter-routing-key": "target"}},
	} {
		p.VHost, p.Pattern, p.ApplyTo = "/", "^"+p.Name+"$", "queues"
		r.do(r.nodes[0], meta.PutPolicy{Policy: p})
		r.RunFor(2 * time.Second)
	}
}

// In these scenes the copy that returns cannot make the damaged block, so only an operator can have the message.
func TestTheOnlySoundCopyOfAMessageIsSetAsideBeforeItsBlockIsGivenUp(t *testing.T) {
	for _, scene := range []struct {
		name            string
		backlog, victim int
		meanwhile       func(*rig, *meta.Queue)
	}{
		{"it shares its block with a message that the copy never had", tailInLog, tailInLog - 1, func(r *rig, q *meta.Queue) {
			r.client(r.nodes[0], q).publish(stored(padded("later", 300))...)
		}},
		{"it has gone from the first page to another", 600, 20, (*rig).rejectAsDeadLetters},
		{"it has gone from a later page to another", 600, 300, (*rig).rejectAsDeadLetters},
	} {
		t.Run(scene.name, func(t *testing.T) {
			eachSeed(t, 3, func(r *rig) {
				bodies, away := padded("message", scene.backlog), r.nodes[2]
				q, victim := r.backlog(stored(bodies)), bodies[scene.victim]
				r.crash(away)
				scene.meanwhile(r, q)
				r.RunFor(2 * time.Minute)
				for _, n := range r.nodes[:2] {
					r.harm(n, memdisk.BadSectors, "."+nameOf(victim))
				}
				r.start(away)
				r.await("the warning", func() bool { return r.warns(health.QueuesWrecked) })
				r.crash(away)
				r.start(away)
				r.RunFor(10 * time.Second)

				r.salvage(q, func() {})
				r.converge(away)
				r.expectSetAside(away, victim)
				if away.Raft.Replica(q.Group).Cold().KeepsReplaced() {
					r.Fatal("the copy is whole, and still keeps what the snapshot replaced")
				}
			})
		})
	}
}

func TestACopyWithNoRoomKeepsTheOnlySoundCopyOfAMessageUntilItCanSetItAside(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		bodies, away := padded("message", tailInLog), r.nodes[2]
		q, victim := r.backlog(stored(bodies)), bodies[tailInLog-1]
		r.crash(away)
		r.client(r.nodes[0], q).publish(stored(padded("later", 300))...)
		r.RunFor(2 * time.Minute)
		for _, n := range r.nodes[:2] {
			r.harm(n, memdisk.BadSectors, "."+nameOf(victim))
		}
		away.disk.SetFull(true)
		r.start(away)
		r.await("the warning", func() bool { return r.warns(health.QueuesWrecked) })
		r.RunFor(time.Minute)
		if failed := r.survey(q).SetAside(); len(failed) != 1 {
			r.Fatalf("the salvage would wait for %v", failed)
		}

		away.disk.SetFull(false)
		r.salvage(q, func() {})
		r.expectSetAside(away, victim)
	})
}
