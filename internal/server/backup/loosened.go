package backup

import "github.com/drover-mq/drover/internal/queue"

// undoesLoosening gives up on a queue that kept more than the definitions in its own backup say, and would no longer.
// A queue does so once a recovery of the metadata has forgotten a change of its policies, and no definition can bring that back.
func (r *restoring) undoesLoosening(t *target, saved *queue.Queue) bool {
	had, _, _ := saved.Settings()
	described := r.former.settings[hop{Name: t.saved.Name, isQueue: true}]
	dropsMore := dropsMoreRestored(had, described) && dropsMoreRestored(had, t.defined) && !t.name.IsRecovered()
	isReordered := losesKeys(had, described) && losesKeys(had, t.defined)
	const cause = "had looser limits or other keys than its policies say, as after a recovery of the metadata, or a change during the backup"
	switch {
	case !dropsMore && !isReordered:
	case r.AcceptLoss:
		r.gaps.add(t.gap("its messages may be dropped, or out of order. It " + cause))
	default:
		r.fail(t, "its messages are not restored yet. It "+cause+". Put its policies right in this cluster, and repeat. With --accept-loss they come under the present ones")
	}
	return t.failed
}
