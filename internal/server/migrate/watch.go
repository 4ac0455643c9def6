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

	// checking guards policies, which are the source's as of the last check, and checkedAt, when that began.
	checking  sync.Mutex
	policies  []string
	checkedAt time.Time

	// Job.mu guards the rest. changes, orphans and dangers are from the last comparison that succeeded, and failure is from the last of all.
	changes, orphans []string
	dangers          map[[2]string]string
	failure          error
}

// watchDefinitions compares the source with what was copied, again and again, until stop is called.
func (j *Job) watchDefinitions(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	watching.Go(func() {
		for rest := compareEvery; sleep(ctx, rest); {
			began := time.Now()
			_ = j.compareDefinitions(ctx) // The report has the error.
			rest = max(compareEvery, compareRest*time.Since(began))
		}
	})
	return func() {
		cancel()
		watching.Wait()
	}
}

// compareDefinitions finds what has changed at the source, and judges the target against that, as the start of a run does.
func (j *Job) compareDefinitions(ctx context.Context) error {
	w := &j.watch
	w.comparing.Lock()
	defer w.comparing.Unlock()
	latest := definitions{}
	if err := list(ctx, j.From, http.MethodGet, "/api/definitions", nil, &latest); err != nil {
		err = fmt.Errorf("the mover cannot tell whether the source's definitions have changed: %w", err)
		j.update(func() { w.failure = err })
		return err
	}
	changes, orphans := changesBetween(j.source, latest, j.Skip), missingQueues(j.definitions, latest)
	dangers := map[[2]string]string{}
	if len(changes) > 0 {
		had, has := j.source.resources(), latest.resources()
		unchanged := slices.DeleteFunc(j.source.items("queues"), func(q item) bool {
			r := q.as("queue")
			return has[r] != nil && has[r].canonical() != had[r].canonical()
		})
		latest["queues"], _ = json.Marshal(slices.Concat(latest.items("queues"), unchanged)) // The later count, and have their types.
		for key, d := range rabbit.Compare(latest, j.target) {
			dangers[key] = d.Danger
		}
	}
	j.update(func() { w.changes, w.orphans, w.dangers, w.failure = changes, orphans, dangers, nil })
	return nil
}

// readPolicies is far cheaper than an export.
func (j *Job) readPolicies(ctx context.Context) (all []string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, rereadPatience)
	defer cancel()
	for _, path := range []string{"/api/policies", "/api/operator-policies"} {
		var policies []item
		if err := j.From.API(ctx, http.MethodGet, path, nil, &policies); err != nil {
			return nil, err
		}
		for _, p := range policies {
			all = append(all, path+p.canonical())
		}
	}
	slices.Sort(all)
	return all, nil
}

// notePolicies comes before the first export, so that no change falls between the two.
func (j *Job) notePolicies(ctx context.Context) error {
	j.watch.policies, _ = j.readPolicies(ctx) // Without them, the first check compares the definitions.
	return nil
}

// checkPolicies precedes each move under Config.Follow, since what is published after a change of policy would otherwise move
// before the next comparison. Workers that wait together share one check. If the API's node is down, the last comparison stands.
func (j *Job) checkPolicies(ctx context.Context) error {
	w, askedAt := &j.watch, time.Now()
	w.checking.Lock()
	defer w.checking.Unlock()
	if !j.Follow || w.checkedAt.After(askedAt) {
		return nil
	}
	began := time.Now()
	if policies, err := j.readPolicies(ctx); err == nil && !slices.Equal(policies, w.policies) {
		if err := j.compareDefinitions(context.WithoutCancel(ctx)); err != nil {
			return hindrance(err.Error())
		}
		w.policies = policies
	}
	w.checkedAt = began
	return nil
}

// newDanger returns a hindrance if the source has changed, so that the target could drop messages of q that the source keeps.
func (j *Job) newDanger(q *queue) error {
	j.mu.Lock()
	defer j.mu.Unlock()
	if danger := j.watch.dangers[q.key()]; danger != "" {
		return hindrance("the source's definitions have changed, and at the target " + danger + ", and start the mover again")
	}
	return nil
}
