package queuehost

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
)

// snapshotFrom returns nil if the node gives none.
func (w *world) snapshotFrom(n *node, hold time.Duration) *queue.Queue {
	var answer *BackupAnswer
	n.loop.Post(func() {
		n.machine.host.AnswerBackup(BackupQuestion{Snapshots: []ident.Group{group}, Hold: hold}, func(a BackupAnswer) { answer = &a })
	})
	w.await("an answer", 10*time.Second, func() bool { return answer != nil })
	if answer.Snapshots[0].State == nil {
		return nil
	}
	state, _ := queue.Restore(answer.Snapshots[0].State)
	return state
}

func TestABackupsSnapshotNeedsAMajorityAndNoEntry(t *testing.T) {
	w, p := newWorld(t, 1, queue.Settings{}), new(publisher)
	p.send(w.nodes[3], 2, 0)
	w.await("confirms", time.Minute, p.answered)
	w.nodes[2].kill()
	entries := len(w.log)
	want(t, []int{w.snapshotFrom(w.leader, 0).Stats().Ready, len(w.log) - entries}, "[2 0]")
	want(t, w.snapshotFrom(w.nodes[1], 0) == nil, "true")
}

func TestADeposedLeaderGivesABackupNoSnapshot(t *testing.T) {
	w, p := newWorld(t, 1, queue.Settings{}), new(publisher)
	w.look(w.nodes[3])
	w.term, w.leader = w.term+1, w.nodes[1]
	for _, n := range w.nodes[1:3] {
		n.loop.Post(n.follow)
	}
	p.send(w.nodes[4], 1, 0)
	w.await("a confirm", time.Minute, p.answered)
	want(t, []any{w.snapshotFrom(w.nodes[0], 0) == nil, w.snapshotFrom(w.nodes[1], 0).Stats().Ready}, "[true 1]")
	want(t, len(w.nodes[0].machine.host.backups.checks), "0")
}

func TestLettersWaitForAHoldAndNoLonger(t *testing.T) {
	for _, isReleased := range []bool{true, false} {
		w, p := newDelayQueue(t, 1), new(publisher)
		to, host := w.targets.add("target", queue.Settings{}), w.leader.machine.host
		w.snapshotFrom(w.leader, 5*time.Second)
		p.send(w.nodes[3], 1, 0)
		w.RunFor(2 * time.Second)
		want(t, []int{to.state.Stats().Ready, w.stats().Dead}, "[0 1]")
		limit := 4 * time.Second
		if isReleased {
			limit = time.Second
			host.loop.Post(func() { host.AnswerBackup(BackupQuestion{Release: []ident.Group{group}}, func(BackupAnswer) {}) })
		}
		w.await("the letter", limit, func() bool { return to.state.Stats().Ready == 1 })
	}
}

func TestABackupIsNoUseOfAQueueThatExpires(t *testing.T) {
	w := newWorld(t, 1, queue.Settings{Expires: time.Second})
	w.look(w.nodes[3])
	for range 5 {
		w.snapshotFrom(w.leader, 0)
		w.RunFor(600 * ms)
	}
	want(t, w.sealedSaid, "1")
}

func TestOnlyAHolderTellsHowAQueueEnded(t *testing.T) {
	for hold, count := range map[time.Duration]string{time.Minute: "1", 500 * ms: "0"} {
		w := newWorld(t, 1, queue.Settings{Expires: time.Second})
		w.look(w.nodes[3])
		host := w.leader.machine.host
		w.snapshotFrom(w.leader, hold)
		w.RunFor(3 * time.Second)
		var ends map[ident.Group]QueueEnd
		host.loop.Post(func() {
			host.AnswerBackup(BackupQuestion{Release: []ident.Group{group}}, func(a BackupAnswer) { ends = a.Ends })
		})
		w.await("an answer", time.Second, func() bool { return ends != nil })
		want(t, len(ends), count)
		want(t, len(host.backups.ends), "0")
	}
}

func TestAcksWaitForAHoldAndNoLonger(t *testing.T) {
	w, p := newWorld(t, 1, queue.Settings{}), new(publisher)
	c := w.nodes[3].consume(session.ConsumeOptions{}, true)
	w.snapshotFrom(w.leader, 5*time.Second)
	p.send(w.nodes[4], 1, 0)
	w.await("a delivery", time.Second, c.has(1))
	w.RunFor(2 * time.Second)
	want(t, w.snapshotFrom(w.leader, 0).Stats().Unacked, "1")
	w.await("the ack", 4*time.Second, func() bool { return w.stats().Unacked == 0 })
}

func TestNoLetterLeavesAStillQueue(t *testing.T) {
	w, p := newWorld(t, 1, queue.Settings{MaxLength: queue.LimitOf(0), DeadLetter: true, Still: true}), new(publisher)
	to := w.targets.add("target", queue.Settings{})
	p.send(w.nodes[3], 1, 0)
	w.RunFor(10 * time.Second)
	want(t, []int{to.state.Stats().Ready, w.stats().Dead}, "[0 1]")
}

func TestAFrozenStateIsGivenOnlyByALeaderThatStillLeads(t *testing.T) {
	w, p := newWorld(t, 1, queue.Settings{}), new(publisher)
	w.look(w.nodes[3])
	first := w.leader
	ask := func(q BackupQuestion) (answer *BackupAnswer) {
		first.loop.Post(func() { first.machine.host.AnswerBackup(q, func(a BackupAnswer) { answer = &a }) })
		w.await("an answer", 10*time.Second, func() bool { return answer != nil })
		return answer
	}
	for number := range uint64(2) {
		ask(BackupQuestion{Freeze: []ident.Group{group}, Frozen: 1 + number})
	}
	p.send(w.nodes[3], 1, 0)
	w.await("a confirm", time.Minute, p.answered)
	state, err := queue.Restore(ask(BackupQuestion{Snapshots: []ident.Group{group}, Frozen: 1}).Snapshots[0].State)
	_, _, isConfigured := state.Settings()
	want(t, []any{state.Stats().Ready, isConfigured, err}, "[0 true <nil>]")

	w.term, w.leader = w.term+1, w.nodes[1]
	for _, n := range w.nodes[1:3] {
		n.loop.Post(n.follow)
	}
	want(t, ask(BackupQuestion{Snapshots: []ident.Group{group}, Frozen: 2}).Snapshots[0].State, "[]")
	w.RunFor(frozenLasts)
	want(t, len(first.machine.host.backups.frozen), "0")
}

func TestAnotherNodesPublishesPassHeldAcksUnlessTheyNeedTheirRoom(t *testing.T) {
	for ready, settings := range []queue.Settings{{MaxLength: queue.LimitOf(5)}, {}} {
		w, p := newWorld(t, 1, settings), new(publisher)
		c := w.nodes[3].consume(session.ConsumeOptions{Prefetch: 1}, true)
		w.snapshotFrom(w.leader, 5*time.Second)
		p.send(w.nodes[4], 1, 0)
		w.await("a delivery", time.Second, c.has(1))
		w.RunFor(time.Second)
		p.send(w.nodes[4], 1, 0)
		w.RunFor(time.Second)
		if s := w.stats(); s.Ready+s.Unacked != 1+ready {
			t.Errorf("under %+v the queue has %d ready messages, and %d whose acks are held", settings.MaxLength, s.Ready, s.Unacked)
		}
		w.await("both acks", 5*time.Second, func() bool { return c.has(2)() && w.stats().Unacked == 0 })
	}
}
