package migrate

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/server/admin/rabbit"
)

// A message moves only if, after the mover has taken it, the source still has the settings that a comparison has judged.
// See journal/migrate-copies-definitions-once.md.

// settings are what decides when the source drops a message, in a form that an export and the API's lists share.
type settings struct {
	policies []string
	// arguments are by vhost and queue.
	arguments map[[2]string]string
}

func settingsOf(d definitions) settings {
	s := settings{arguments: map[[2]string]string{}}
	s.policies = slices.Concat(describePolicies(policyPaths[0], definitions{"policies": d["policies"]}),
		describePolicies(policyPaths[1], definitions{"parameters": d["parameters"]}))
	for _, q := range d.items("queues") {
		s.arguments[[2]string{q.text("vhost"), q.text("name")}] = q.arguments()
	}
	return s
}

var policyPaths = [...]string{"/api/policies", "/api/operator-policies"}

func describePolicies(path string, d definitions) (all []string) {
	for _, p := range rabbit.ReadFile(d).Policies {
		text, _ := json.Marshal(rabbit.Policy(p)) // It was JSON before.
		all = append(all, path+string(text))
	}
	slices.Sort(all)
	return all
}

// arguments is never empty.
func (i item) arguments() string { return item{"arguments": i["arguments"]}.canonical() }

// readPolicies returns a reading that began after since. Workers that wait together share one.
func (j *Job) readPolicies(ctx context.Context, since time.Time) ([]string, error) {
	w := &j.watch
	w.checking.Lock()
	defer w.checking.Unlock()
	if w.checkedAt.After(since) {
		return w.policies, w.unread
	}
	ctx, cancel := context.WithTimeout(ctx, dialPatience)
	defer cancel()
	w.checkedAt, w.policies = time.Now(), nil
	for _, path := range policyPaths {
		var listed json.RawMessage
		if w.unread = j.From.API(ctx, http.MethodGet, path, nil, &listed); w.unread != nil {
			break
		}
		w.policies = append(w.policies, describePolicies(path, definitions{"policies": listed})...)
	}
	return w.policies, w.unread
}

// readArguments returns "" if the source does not show the queue.
func (j *Job) readArguments(ctx context.Context, q *queue) string {
	ctx, cancel := context.WithTimeout(ctx, dialPatience)
	defer cancel()
	var shown item
	if j.From.API(ctx, http.MethodGet, q.apiPath()+"?disable_stats=true", nil, &shown) != nil {
		return ""
	}
	return shown.arguments()
}

// A settingsCheck serves one consumer. That ends with its queue, whose arguments never change, so those are read once.
type settingsCheck struct {
	job       *Job
	queue     *queue
	arguments string
}

// run returns a hindrance unless the target keeps the messages that have been taken, as the source now would.
// Without the source's API only those move that cannot expire. A single run has no later turn, so it waits for the API.
func (c *settingsCheck) run(ctx context.Context, taken []message) error {
	j, q := c.job, c.queue
	mustKnow := func() bool {
		q.mayExpire = q.mayExpire || slices.ContainsFunc(taken, message.hasTTL)
		return q.mayExpire
	}
	if _, failure := j.lastComparison(); failure != nil && !mustKnow() {
		return j.newDanger(q)
	}
	for began := time.Now(); ; {
		current, err := c.currentComparison(context.WithoutCancel(ctx))
		switch {
		case err == nil:
			return current.dangerTo(q)
		case !mustKnow():
			return j.newDanger(q)
		case j.Follow || time.Since(began) > patience || !sleep(ctx, retryEvery):
			return hindrance("its messages could expire at the target, and " + err.Error())
		}
	}
}

// currentComparison returns one of the queue's present settings. It exports the source only if the last is of others.
func (c *settingsCheck) currentComparison(ctx context.Context) (comparison, error) {
	j, askedAt := c.job, time.Now()
	policies, err := j.readPolicies(ctx, askedAt)
	if err != nil {
		return comparison{}, j.noteUnwatched(err)
	}
	if c.arguments == "" {
		c.arguments = j.readArguments(ctx, c.queue)
	}
	last, _ := j.lastComparison()
	if c.arguments == "" || c.arguments != last.judged.arguments[c.queue.key()] || !slices.Equal(policies, last.judged.policies) {
		if err := j.compareDefinitions(ctx, askedAt); err != nil {
			return comparison{}, err
		}
		last, _ = j.lastComparison()
		c.arguments = cmp.Or(c.arguments, last.judged.arguments[c.queue.key()])
	}
	return last, nil
}

func (m message) hasTTL() bool {
	properties, err := amqp.ParseProperties(m.header)
	return err != nil || properties.Expiration != ""
}

var errGainsTTL = errors.New("the next message is older than its queue's TTL, which the target would give it. Take the TTL off the queue at both brokers until it has moved, or give --allow-new-ttl if it may expire")

// errNextMayGainTTL is no hindrance, since each further try would give the message back.
var errNextMayGainTTL = errors.New(string(errMayGainTTL))

// keptAfter returns how many of a batch's first messages may move, or why none may.
func (j *Job) keptAfter(q *queue, batch []message) (int, error) {
	for n, m := range batch {
		var err error
		if m.outlivesTTL && !j.toProduct.knowsMovers() && q.mayExpire && !j.AllowNewTTL {
			err = errGainsTTL
		} else if j.mayGiveTTL(q) && !q.expiries.Keeps(q.VHost, q.Name, m.key, m.header) {
			err = errNextMayGainTTL
		}
		if err != nil && n == 0 {
			return 0, err
		} else if err != nil {
			return n, nil
		}
	}
	return len(batch), nil
}
