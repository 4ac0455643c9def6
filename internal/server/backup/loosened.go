package backup

import (
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/raft/member"
)

// A queue keeps more than its definitions say once a recovery of the metadata has forgotten a change of its policies, and no definition
// can bring that back. A queue that was captured just before a policy changed looks the same, but was about to follow that.

// mayBeLoosened reports whether a saved queue can have outlasted a recovery. That moves the revision of its settings to a later era.
// hasRewound is as Catalog.MayLackRoutes, and covers a queue that has yet to hear of it.
func mayBeLoosened(saved *queue.Queue, hasRewound bool) bool {
	_, revision, _ := saved.Settings()
	return hasRewound || member.Era(revision) > 0
}

// undoesLoosening gives up on a queue that kept more than the definitions in its own backup say, and would no longer.
func (r *restoring) undoesLoosening(t *target, saved *queue.Queue) bool {
	had, _, _ := saved.Settings()
	described := r.former.settings[hop{Name: t.saved.Name, isQueue: true}]
	dropsMore := dropsMoreRestored(had, described) && dropsMoreRestored(had, t.defined) && !t.name.IsRecovered()
	isReordered := losesKeys(had, described) && losesKeys(had, t.defined)
	const cause = "had looser limits or other keys than its policies say, after a recovery of the metadata"
	switch {
	case !dropsMore && !isReordered, !mayBeLoosened(saved, r.mayLackRoutes):
	case r.AcceptLoss:
		r.gaps.add(t.gap("its messages may be dropped, or out of order. It " + cause))
	default:
		r.fail(t, "its messages are not restored yet. It "+cause+". Put its policies right in this cluster, and repeat. With --accept-loss they come under the present ones")
	}
	return t.failed
}

// outdated returns the queues that a restore would take for loosened, but that may only have been captured before a policy changed.
// One that is captured again, and still differs from the same definitions, is not among them.
func (t *taking) outdated() (found []*tracked, _ error) {
	doubtful := where(t.queues, func(q *tracked) bool { return q.answers() && q.saved != nil && q.mayBeLoosened })
	if len(doubtful) == 0 {
		return nil, nil
	}
	e, err := t.defined.effects()
	if err != nil {
		return nil, err
	}
	for _, q := range doubtful {
		described := e.settings[hop{Name: q.Name, isQueue: true}]
		isNew := q.differedFrom == nil || *q.differedFrom != described
		if isNew && (dropsMoreRestored(q.settings, described) || losesKeys(q.settings, described)) {
			q.differedFrom, found = &described, append(found, q)
		}
	}
	return found, nil
}
