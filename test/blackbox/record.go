package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"
)

// A Record is all that one run saw. Times count from the run's start, on one monotonic clock.
// A time of asking is taken before the request leaves and a time of answer after the reply
// arrives, so scheduling delays can hide a violation but never invent one.
type Record struct {
	Publishes    []Publish // a message's ID is its index
	Sessions     []Session
	Events       []Event // in the order in which consumers saw or did them
	Windows      []Window
	Snapshots    []Snapshot
	Expectations []Expectation
	Timings      []Timing
	Unordered    []string // queues for which the documents give up promise 2
	Dismissed    []int    // channels that a node closed as it left in good order
}

// Outcome is the broker's answer to a publish.
type Outcome string

const (
	unanswered Outcome = ""
	confirmed  Outcome = "confirmed"
	nacked     Outcome = "nacked"
	broken     Outcome = "broken" // the channel closed first
)

// A Publish is one message, sent once.
type Publish struct {
	Queue          string // a re-declared queue gets a new suffix, "#n"
	Node           string
	Channel        int
	Sent, Answered time.Duration
	Outcome        Outcome
	Doomed         bool // the client went on to delete its queue, or the operator accepted its loss
	Class
	Or string // a queue that may get the message instead, since its binding comes and goes
}

// A Class is what a message asked for that may reorder it. Promise 2 holds within each class.
type Class struct {
	Priority int // how far above its queue's default
	Delay    time.Duration
}

// A Session is one channel that consumes or gets from one queue.
type Session struct {
	Queue, Node string
	Began       time.Duration
	AutoAck     bool
	Shared      bool // other sessions read the queue at the same time
	Broken      bool // it ended without the client having read all that was sent
	Bystander   bool // it acks everything, and no fault touches its node
}

// EventKind says what a consumer saw or did.
type EventKind string

const (
	delivered EventKind = "delivered"
	acked     EventKind = "acked"
	requeued  EventKind = "requeued"
	gotEmpty  EventKind = "empty"
)

// An Event is one step of a session.
type Event struct {
	Kind        EventKind
	Session     int
	Message     int           // -1 if the body is not one that was sent
	Asked       time.Duration // for basic.get only
	At          time.Duration
	Redelivered bool
}

// A Window is a time in which Rule forbids some answers. An empty Node or Queue means any.
type Window struct {
	Rule        string
	Node, Queue string
	From, To    time.Duration
}

// An Expectation is a single observation whose right value the documents state.
type Expectation struct {
	Rule, What, Want, Got, Detail string
}

// A Timing is how long service took to return after some event. It is reported, and rulePrompt bounds it loosely.
type Timing struct {
	What string
	Took time.Duration
}

// recorder lets many clients add to a Record.
type recorder struct {
	start time.Time
	mu    sync.Mutex
	rec   Record
}

func (r *recorder) now() time.Duration { return time.Since(r.start) }

func (r *recorder) with(f func(*Record)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f(&r.rec)
}

func (r *recorder) event(e Event) {
	r.with(func(rec *Record) {
		e.At = r.now()
		rec.Events = append(rec.Events, e)
	})
}

// expect records an observation and reports whether it was the wanted one.
func (r *recorder) expect(rule, what string, want, got any, detail string) bool {
	e := Expectation{rule, what, fmt.Sprint(want), fmt.Sprint(got), detail}
	if e.Want == e.Got {
		e.Detail = ""
	}
	r.with(func(rec *Record) { rec.Expectations = append(rec.Expectations, e) })
	return e.Want == e.Got
}

// window opens a Window now; the function that it returns closes it.
func (r *recorder) window(rule, node, queue string) func() {
	from := r.now()
	return func() {
		r.with(func(rec *Record) { rec.Windows = append(rec.Windows, Window{rule, node, queue, from, r.now()}) })
	}
}

// marker recurs throughout every body, so that a search of a disk also finds fragments.
const marker = "BLACKBOX-BODY"

const largeBytes = 140_000

// bodyOf makes a message's body from its ID. A few span several AMQP frames, and so do all large ones.
func bodyOf(id int, large bool) []byte {
	rng := rand.New(rand.NewPCG(uint64(id), 1))
	size := 40 + rng.IntN(600)
	if rng.IntN(400) == 0 || large {
		size += largeBytes
	}
	body := fmt.Appendf(make([]byte, 0, size+32), "%d ", id)
	for len(body) < size {
		body = binary.LittleEndian.AppendUint64(append(body, marker...), rng.Uint64())
	}
	return body
}

// idOf undoes bodyOf, or gives -1 if any byte differs.
func idOf(body []byte) int {
	digits, _, _ := bytes.Cut(body, []byte(" "))
	id, err := strconv.Atoi(string(digits))
	if err != nil || !bytes.Equal(body, bodyOf(id, len(body) >= largeBytes)) {
		return -1
	}
	return id
}
