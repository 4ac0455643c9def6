package broker

import (
	"cmp"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue/session"
)

// vhostPatience is how long the deletion of a vhost waits for its queues. The API gives up after 30 s, and could not say why.
const vhostPatience = 20 * time.Second

// DeleteVHost deletes a vhost's queues, each as queue.delete would, and then the vhost. A queue that was not sealed
// could go on confirming beyond a partition, for clients who take it for its successor. It stops once wanted reports false.
func (b *Broker) DeleteVHost(cmd meta.DeleteVHost, wanted func() bool, done func(meta.Result, error)) {
	cmd.QueuesFirst = true
	b.doWhile(cmd, b.node.Loop.Now(), wanted, func(r meta.Result, err error) {
		if err != nil || len(r.Remaining) == 0 {
			done(r, err)
			return
		}
		cmd.ID = &r.Remaining[0].VHostID
		b.deleteQueues(r.Remaining, wanted, func(err error) {
			if err != nil {
				done(meta.Result{}, err)
				return
			}
			b.DeleteVHost(cmd, wanted, done)
		})
	})
}

// deleteQueues answers when all are gone, or else names one that is not.
func (b *Broker) deleteQueues(queues []*meta.Queue, wanted func() bool, done func(error)) {
	gone, awaited := make([]bool, len(queues)), len(queues)
	finish := func() {
		var err error
		for i, q := range queues {
			if !gone[i] {
				err = cmp.Or(err, stillThere(q))
			}
		}
		done(err)
	}
	timer := b.node.Loop.After(vhostPatience, finish)
	isAwaited := func() bool { return timer.Pending() && wanted() }
	for i, q := range queues {
		b.deleteQueue(q, session.SealOptions{Letters: session.DropLetters}, isAwaited, func(isGone bool) {
			gone[i] = isGone
			awaited--
			if awaited == 0 && timer.Pending() {
				timer.Stop()
				finish()
			}
		})
	}
}

func stillThere(q *meta.Queue) error {
	return meta.Errorf(meta.Unavailable, "vhost '%s' is only partly deleted, because its queue '%s' did not answer: "+
		"bring back a majority of that queue's copies, or run `drover recover`, and then delete the vhost again", q.VHost, q.Name)
}

// deleteQueue seals a queue, and then removes its record.
func (b *Broker) deleteQueue(q *meta.Queue, o session.SealOptions, wanted func() bool, done func(gone bool)) {
	b.node.Handle(q).Seal(o, wanted, func(_ int, err error) {
		if err != nil && err != session.ErrGone {
			done(false)
			return
		}
		b.node.Metadata.Do(meta.DeleteQueue{Group: q.Group, Late: true}, func(_ meta.Result, err error) { done(err == nil) })
	})
}
