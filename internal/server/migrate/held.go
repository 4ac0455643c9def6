package migrate

import (
	"context"
	"net/http"
	"slices"
	"time"
)

// Over AMQP a broker counts only the messages that are ready. Those that a client holds without a consumer,
// and dead letters that wait, show only in the management API, whose figures are some seconds old.

const (
	// RabbitMQ's queues report every 5 s, and it collects their reports every 5 s.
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
}

// countHeld follows the last count, if by that the source is empty.
func (j *Job) countHeld(ctx context.Context) error {
	accounts := j.Report().Queues
	if slices.ContainsFunc(accounts, Account.Pending) {
		return nil
	}
	if slices.ContainsFunc(accounts, func(a Account) bool { return a.Skipped == "" }) {
		sleep(ctx, j.fromProduct.figuresAge())
	}
	for end := time.Now().Add(heldPatience); ; sleep(ctx, time.Second) {
		var all []figures
		err := list(ctx, j.From, http.MethodGet, "/api/queues", nil, &all)
		if err == nil {
			j.noteHeld(all)
		}
		if err == nil && !slices.ContainsFunc(j.Report().Queues, Account.Pending) || time.Now().After(end) {
			return err
		}
	}
}

func (j *Job) noteHeld(all []figures) {
	byName := map[[2]string]figures{}
	for _, f := range all {
		byName[[2]string{f.VHost, f.Name}] = f
	}
	j.update(func() {
		j.queues = slices.DeleteFunc(j.queues, func(q *queue) bool { return q.isLate })
		for _, q := range j.queues {
			f, exists := byName[[2]string{q.VHost, q.Name}]
			delete(byName, [2]string{q.VHost, q.Name})
			q.Held, q.Uncounted = 0, exists && f.Messages == nil && q.Skipped == ""
			if f.Messages != nil && q.Skipped == "" {
				q.Held = f.held()
			}
		}
		for _, f := range all {
			if _, isLate := byName[[2]string{f.VHost, f.Name}]; isLate {
				j.noteLate(f)
			}
		}
	})
}

func (f figures) held() int { return max(*f.Messages, f.Ready+f.Unacked+f.Letters) }

// noteLate gives an account to a queue that was declared during the run, if the next run has something to do there.
func (j *Job) noteLate(f figures) {
	a := Account{VHost: f.VHost, Name: f.Name, Consumers: f.Consumers, Uncounted: f.Messages == nil,
		Skipped: j.reasonToSkip(listed{VHost: f.VHost, Name: f.Name, Type: f.Type, AutoDelete: f.AutoDelete})}
	if !a.Uncounted {
		a.Held = f.held()
	}
	if a.Pending() && !f.Exclusive {
		j.queues = append(j.queues, &queue{Account: a, isLate: true})
	}
}
