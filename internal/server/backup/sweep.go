package backup

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/queuehost"
)

const (
	// A queue is looked up again after so many questions in a row that found no leader.
	missesPerLookup = 4
	// The pause between two rounds of a sweep doubles within these bounds.
	pauseMin, pauseMax = 10 * time.Millisecond, time.Second
	// roundCostMax is the most that one round takes of a job's patience, since a round may have copied a terabyte.
	roundCostMax = 5 * time.Second
)

// Job is what a backup and a restore have in common.
type Job struct {
	Cluster    Cluster
	Repository *Repository
	// Parallel is how many reads are under way at once.
	Parallel int
	// Patience is how long a queue is tried that does not answer.
	Patience time.Duration
	Progress Progress
	// retries counts the rounds of sweeps that had to be followed by another.
	retries atomic.Int64
}

// Progress may be read from any goroutine. The totals are estimates.
type Progress struct {
	Queues, QueuesTotal, Bytes, BytesTotal atomic.Int64
	// Waiting counts the queues that are being tried again.
	Waiting atomic.Int64
}

// remote is a queue of the cluster, whose leader is being followed.
type remote struct {
	Queue
	misses  int
	deleted bool
	// done is for the present sweep.
	done bool
}

// snapshot is a queue's state, with all that was confirmed before it was asked for.
type snapshot struct {
	*remote
	given queuehost.BackupSnapshot
	state *queue.Queue
	spell spell
	// isUrgent is as in queuehost.BackupQuestion, for the reads of what it refers to.
	isUrgent bool
}

// sweep passes snapshots of some queues to visit, a few of one node at a time, until visit has marked each as done
// or it is deleted. It gives up on the others once none has been finished for the job's patience.
func (j *Job) sweep(ctx context.Context, queues []*remote, how queuehost.BackupQuestion, visit func(context.Context, ident.Node, []snapshot) error) error {
	defer j.Progress.Waiting.Store(0)
	batchMax, pause, waited := queuehost.BackupItemsMax, pauseMin, time.Duration(0)
	for {
		began := j.Cluster.Now()
		err := j.round(ctx, queues, batchMax, how, visit)
		left := where(queues, func(q *remote) bool { return !q.done && !q.deleted })
		if len(left) < len(queues) {
			waited = 0
		}
		if err != nil || len(left) == 0 || waited >= j.Patience {
			return err
		}
		j.retries.Add(1)
		j.Progress.Waiting.Store(int64(len(left)))
		if err := j.Cluster.Sleep(ctx, pause); err != nil {
			return err
		}
		// Smaller batches leave less time between a busy queue's snapshot and its reads.
		queues, batchMax, pause = left, max(batchMax/4, 1), min(2*pause, pauseMax)
		waited += min(j.Cluster.Now().Sub(began), roundCostMax)
	}
}

// round asks once for each of some queues.
func (j *Job) round(ctx context.Context, queues []*remote, batchMax int, how queuehost.BackupQuestion, visit func(context.Context, ident.Node, []snapshot) error) error {
	for _, q := range queues {
		q.done = false
	}
	return each(ctx, j.Parallel, byLeader(queues, batchMax), func(ctx context.Context, batch []*remote) error {
		return j.visitBatch(ctx, batch, how, visit)
	})
}

func byLeader(queues []*remote, batchMax int) (batches [][]*remote) {
	led := map[ident.Node][]*remote{}
	for _, q := range queues {
		led[q.Leader] = append(led[q.Leader], q)
	}
	for len(led) > 0 { // The nodes take turns, so that they share the load.
		for _, node := range slices.Sorted(maps.Keys(led)) {
			n := min(batchMax, len(led[node]))
			if batches, led[node] = append(batches, led[node][:n]), led[node][n:]; len(led[node]) == 0 {
				delete(led, node)
			}
		}
	}
	return batches
}

// visitBatch asks again at once for the queues that an answer had no room for.
func (j *Job) visitBatch(ctx context.Context, batch []*remote, how queuehost.BackupQuestion, visit func(context.Context, ident.Node, []snapshot) error) error {
	node := batch[0].Leader
	how.Snapshots = groupsOf(batch)
	answer, err := j.Cluster.Ask(ctx, Question{node, how})
	if err != nil {
		return err
	}
	if len(answer.Snapshots) != len(batch) {
		answer.Snapshots = make([]queuehost.BackupSnapshot, len(batch))
	}
	var snapshots []snapshot
	var again []*remote
	for i, q := range batch {
		s := snapshot{remote: q, given: answer.Snapshots[i], isUrgent: how.Frozen != 0}
		switch {
		case len(s.given.State) > 0:
			s.state, err = queue.Restore(s.given.State)
			s.spell = spell{Run: answer.Run, Term: s.given.Term}
			snapshots, q.misses = append(snapshots, s), 0
		case s.given.Leader == node && len(snapshots) > 0:
			again = append(again, q)
		default:
			err = j.follow(ctx, q, s.given.Leader)
		}
		if err != nil {
			return fmt.Errorf("queue %q in vhost %q: %w", q.Name.Name, q.Name.VHost, err)
		}
	}
	if err := visit(ctx, node, snapshots); err != nil || len(again) == 0 {
		return err
	}
	return j.visitBatch(ctx, again, how, visit)
}

// follow chooses the node to ask next for a queue, given the last one's hint.
func (j *Job) follow(ctx context.Context, q *remote, hint ident.Node) error {
	if q.misses++; q.misses%missesPerLookup == 0 {
		now, err := j.find(ctx, q)
		if err != nil {
			return err
		}
		if q.deleted = now == nil; !q.deleted {
			q.Members = now.Members
		}
	}
	if len(q.Members) > 0 {
		q.Leader = cmp.Or(hint, q.Members[(slices.Index(q.Members, q.Leader)+1)%len(q.Members)])
	}
	return nil
}

func groupsOf(queues []*remote) (groups []ident.Group) {
	for _, q := range queues {
		groups = append(groups, q.Group)
	}
	return groups
}
