package migrate

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/drover-mq/drover/internal/server/admin/rabbit"
)

// The mover copies definitions only at its start. After that it watches the source's, and writes none.
// See journal/migrate-copies-definitions-once.md.

const (
	compareEvery = 3 * time.Second
	// compareRest is how many times as long as a comparison the mover rests after it.
	compareRest = 10
)

// watch is what the mover knows about changes to the source's definitions.
type watch struct {
	// comparing keeps an older export from overwriting what a newer one has shown.
	comparing sync.Mutex

	// checking guards the latest reading of the source's policies, which began at checkedAt.
	checking  sync.Mutex
	policies  []string
	unread    error
	checkedAt time.Time

	// Job.mu guards the rest. The comparison is the last that succeeded, and failure is set if the API has failed since.
	comparison
	failure error
}

// A comparison is what one export of the source has shown.
type comparison struct {
	beganAt          time.Time
	judged           settings
	changes, orphans []string
	dangers          map[[2]string]string
}

// watchDefinitions compares the source with what was copied, again and again, until stop is called.
func (j *Job) watchDefinitions(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	watching.Go(func() {
		for rest := compareEvery; sleep(ctx, rest); {
			began := time.Now()
			_ = j.compareDefinitions(ctx, began) // The report has the error.
			rest = max(compareEvery, compareRest*time.Since(began))
		}
	})
	return func() {
		cancel()
		watching.Wait()
	}
}

// compareDefinitions finds what has changed at the source, and judges the target against that, as the start of a run does.
// A comparison that has begun after since serves as well.
func (j *Job) compareDefinitions(ctx context.Context, since time.Time) error {
	w := &j.watch
	w.comparing.Lock()
	defer w.comparing.Unlock()
	if last, _ := j.lastComparison(); last.beganAt.After(since) {
		return nil
	}
	latest, began := definitions{}, time.Now()
	if err := list(ctx, j.From, http.MethodGet, "/api/definitions", nil, &latest); err != nil {
		return j.noteUnwatched(err)
	}
	c := comparison{began, settingsOf(latest), changesBetween(j.source, latest, j.Skip), missingQueues(j.definitions, latest), map[[2]string]string{}}
	if len(c.changes) > 0 {
		had, has := j.source.resources(), latest.resources()
		unchanged := slices.DeleteFunc(j.source.items("queues"), func(q item) bool {
			r := q.as("queue")
			return has[r] != nil && has[r].canonical() != had[r].canonical()
		})
		latest["queues"], _ = json.Marshal(slices.Concat(latest.items("queues"), unchanged)) // The later count, and have their types.
		for key, d := range rabbit.Compare(latest, j.target) {
			c.dangers[key] = d.Danger
		}
	}
	j.update(func() { w.comparison, w.failure = c, nil })
	return nil
}

func (j *Job) noteUnwatched(cause error) error {
	err := fmt.Errorf("the mover cannot tell whether the source's definitions have changed: %w", cause)
	j.update(func() { j.watch.failure = err })
	return err
}

func (j *Job) lastComparison() (_ comparison, failure error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.watch.comparison, j.watch.failure
}

// newDanger goes by the last comparison.
func (j *Job) newDanger(q *queue) error {
	last, _ := j.lastComparison()
	return last.dangerTo(q)
}

// dangerTo returns a hindrance if the source has changed, so that the target could drop messages of q that the source keeps.
func (c comparison) dangerTo(q *queue) error {
	if danger := c.dangers[q.key()]; danger != "" {
		return hindrance("the source's definitions have changed, and at the target " + danger + ", and start the mover again")
	}
	return nil
}
