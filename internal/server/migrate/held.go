package migrate

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/server/admin/rabbit"
)

// Over AMQP a broker counts only the messages that are ready. Those that a client holds without a consumer,
// and dead letters that wait, show only in the management API, whose figures are some seconds old.

const (
	// RabbitMQ's quorum queues report every 5 s, whatever its collect_statistics_interval, and it collects their reports every 5 s.
	rabbitMQFiguresAge = 11 * time.Second
	// Drover's may be 5 s old.
	droverFiguresAge = 6 * time.Second
	// heldPatience is how much longer the figures may take to reach zero.
	heldPatience = 10 * time.Second
)

// figures is a queue in the management API.
type figures struct {
	VHost, Name string
	Type        string
	Exclusive   bool
	AutoDelete  bool `json:"auto_delete"`
	Consumers   int
	Messages    *int // nil if the broker does not know
	Ready       int  `json:"messages_ready"`
	Unacked     int  `json:"messages_unacknowledged"`
	Letters     int  `json:"messages_dlx"`
	Arguments   map[string]any
	Policy      any `json:"effective_policy_definition"`
}

// countHeld follows the last count, if by that the source is empty. Figures differ in age, so a message that passes
// from a feeder to the next queue may be in neither's. So each queue must be empty after the one before it was.
func (j *Job) countHeld(ctx context.Context) (err error) {
	for round := 0; round <= j.routes.depth && err == nil; round++ {
		err = j.countHeldOnce(ctx)
	}
	return err
}

func (j *Job) countHeldOnce(ctx context.Context) error {
	accounts := j.Report().Queues
	if slices.ContainsFunc(accounts, Account.Pending) || j.holdsNothingNow(ctx) {
		return nil
	}
	if slices.ContainsFunc(accounts, func(a Account) bool { return a.Skipped == "" || a.Stays }) {
		sleep(ctx, j.fromProduct.figuresAge())
	}
	for end := time.Now().Add(heldPatience); ; sleep(ctx, time.Second) {
		all, err := j.readFigures(ctx)
		if err == nil {
			j.noteHeld(all)
		}
		if err == nil && !slices.ContainsFunc(j.Report().Queues, Account.Pending) || time.Now().After(end) {
			return err
		}
	}
}

// liveTotals has RabbitMQ ask each classic queue for its counts. A quorum queue's still come from its last report, and are zero without one.
const liveTotals = "/api/queues?disable_stats=true&enable_queue_totals=true"

// readFigures does not rely on RabbitMQ's statistics, since a setting that its API does not show decides their age.
// They serve only to tell whether a quorum queue has reported at all, and can only raise its counts.
func (j *Job) readFigures(ctx context.Context) ([]figures, error) {
	var reported, live []figures
	if err := list(ctx, j.From, http.MethodGet, "/api/queues", nil, &reported); err != nil {
		return nil, err
	}
	if !j.fromProduct.atLeast(3, 8) {
		closed, err := j.readClosed(ctx) // It comes second, so that a queue which closes meanwhile is in one of the lists.
		return append(reported, closed...), err
	}
	if err := list(ctx, j.From, http.MethodGet, liveTotals, nil, &live); err != nil {
		return nil, err
	}
	byName := figuresByName(reported)
	for i, f := range live {
		old, isListed := byName[[2]string{f.VHost, f.Name}]
		switch {
		case f.Type == "classic" || f.Messages == nil:
		case !isListed || old.Messages == nil:
			f.Messages = nil
		case old.held() > f.held():
			f = old
		}
		f.Consumers = old.Consumers
		live[i] = f
	}
	return live, nil
}

// readClosed returns the queues of a Drover that have ended, and still owe something. Its usual list hides them.
func (j *Job) readClosed(ctx context.Context) (closed []figures, _ error) {
	for n := 1; j.fromProduct.cluster >= version.Fifth; n++ {
		var page struct {
			Items []figures
			Count int `json:"page_count"`
		}
		path := fmt.Sprintf("/api/queues?name=%s&page=%d&page_size=500", rabbit.ClosedPrefix, n)
		if err := list(ctx, j.From, http.MethodGet, path, nil, &page); err != nil {
			return nil, err
		}
		for _, f := range page.Items {
			if f.isClosed() {
				f.Exclusive, f.AutoDelete = false, false // What it owes is for other queues.
				closed = append(closed, f)
			}
		}
		if n >= page.Count {
			break
		}
	}
	return closed, nil
}

func (f figures) isClosed() bool { return strings.HasPrefix(f.Name, rabbit.ClosedPrefix) }

func figuresByName(all []figures) map[[2]string]figures {
	byName := map[[2]string]figures{}
	for _, f := range all {
		byName[[2]string{f.VHost, f.Name}] = f
	}
	return byName
}

// holdsNothingNow spares the wait for statistics, if every chosen queue says itself that it is empty, none is new, and none has a feeder.
// See journal/migrate-cut-over.md.
func (j *Job) holdsNothingNow(ctx context.Context) bool {
	if !j.fromProduct.atLeast(3, 10) || j.routes.depth > 0 || slices.ContainsFunc(j.chosen(), func(q *queue) bool { return !q.countsTruly }) {
		return false
	}
	var all []figures
	if list(ctx, j.From, http.MethodGet, liveTotals, nil, &all) != nil {
		return false
	}
	awaited := map[[2]string]bool{}
	for _, q := range j.chosen() {
		awaited[q.key()] = true
	}
	for _, f := range all {
		a := j.accountOf(f.listed())
		if isEmpty := f.Type == "classic" && f.Messages != nil && f.held() == 0; !a.counts() || a.Stays && !a.Feeds && isEmpty {
			continue
		}
		if !awaited[[2]string{f.VHost, f.Name}] || f.Type != "classic" || f.Messages == nil || f.held() > 0 {
			return false
		}
		delete(awaited, [2]string{f.VHost, f.Name})
	}
	return len(awaited) == 0
}

// chosen returns the queues that are not skipped.
func (j *Job) chosen() []*queue {
	return slices.DeleteFunc(slices.Clone(j.queues), func(q *queue) bool { return q.Skipped != "" })
}

func (j *Job) noteHeld(all []figures) {
	byName := figuresByName(all)
	j.update(func() {
		j.queues = slices.DeleteFunc(j.queues, func(q *queue) bool { return q.isLate })
		for _, q := range j.queues {
			f, exists := byName[q.key()]
			delete(byName, q.key())
			q.Held, q.Uncounted = 0, exists && f.Messages == nil && q.counts()
			if f.Messages != nil && q.counts() {
				q.Held = f.held()
			}
			if q.Feeds || q.Stays {
				q.Left = q.Held
			}
		}
		var late []figures
		var settings []listed
		for _, f := range all {
			if _, isLate := byName[[2]string{f.VHost, f.Name}]; isLate {
				late, settings = append(late, f), append(settings, f.listed())
			}
		}
		inferPolicies(j.source, settings)
		for i, f := range late {
			j.noteLate(f, settings[i])
		}
	})
}

// listed gives a closed queue its first name, which is what Config.Only and Config.Skip match.
func (f figures) listed() listed {
	if f.isClosed() {
		_, f.Name, _ = strings.Cut(strings.TrimPrefix(f.Name, rabbit.ClosedPrefix), ".")
	}
	return listed{VHost: f.VHost, Name: f.Name, Type: f.Type, Exclusive: f.Exclusive, AutoDelete: f.AutoDelete, Arguments: f.Arguments, Policy: f.Policy}
}

func (f figures) held() int { return max(*f.Messages, f.Ready+f.Unacked+f.Letters) }

// noteLate gives an account to a queue that is closed, is exclusive, or was declared during the run, if the next run has something to do there.
func (j *Job) noteLate(f figures, l listed) {
	a := j.accountOf(l)
	a.Name, a.Consumers, a.Uncounted = f.Name, f.Consumers, f.Messages == nil
	if !a.Uncounted {
		a.Held = f.held()
	}
	if a.Pending() {
		j.queues = append(j.queues, &queue{Account: a, isLate: true})
	}
}
