package traffic

import (
	"bytes"
	"fmt"
	"log/slog"
	"math"
	"strings"
	"testing"
	"time"
)

type clock struct{ now time.Duration }

func (c *clock) Now() time.Duration { return c.now }
func (c *clock) Wall() time.Time    { return time.Unix(1e9, 0).Add(c.now) }

// run lets some seconds pass, and calls each ten times a second.
func (c *clock) run(b *Book, seconds int, each func()) {
	for range 10 * seconds {
		each()
		c.now += 100 * time.Millisecond
		b.Tick()
	}
}

func connect(b *Book, user string) *Account {
	a := new(Account)
	a.Open(b, "/", user)
	return a
}

func publish(a *Account, messages int) {
	for range messages {
		a.AddMessage(Publishes, 1)
	}
}

func TestARateFollowsTheLastFewSeconds(t *testing.T) {
	c := new(clock)
	b := NewBook(c, nil)
	c.run(b, 7, func() {})
	a := connect(b, "ann")
	for _, step := range []struct {
		seconds int
		each    int
		want    float64
	}{{2, 10, 100}, {9, 10, 100}, {10, 50, 500}, {10, 0, 0}, {600, 0, 0}, {10, 1, 10}} {
		c.run(b, step.seconds, func() {
			channel := new(Account)
			a.OpenChannel(channel)
			publish(channel, step.each)
			a.CloseChannel(channel)
		})
		if got := a.Read(nil).Rates[Publishes]; math.Abs(got-step.want) > 0.01 {
			t.Errorf("at %v the rate is %v, want %v", c.now, got, step.want)
		}
	}
	if got := a.Read(nil).Totals[Publishes]; got != 6200 {
		t.Errorf("the total is %d", got)
	}
}

func TestIdleUsersAreForgottenAndTheAnswerSaysSo(t *testing.T) {
	c := new(clock)
	b := NewBook(c, nil)
	quiet := connect(b, "quiet")
	for i := range 20 * tableSize {
		connect(b, fmt.Sprint(i)).Add(ConnectionsOpened)
		if i%100 == 0 {
			c.run(b, 1, func() {})
		}
	}
	publish(quiet, 3)
	a := b.Answer(Query{Subject: OfUsers, User: "quiet"})
	if len(b.users.meters) > tableSize+1 || len(a.Rows) != 1 || a.Rows[0].Totals[Publishes] != 3 || a.SinceUnixMillis <= 1e12 {
		t.Errorf("with %d meters, the answer is %+v", len(b.users.meters), a)
	}
}

func TestExitsAreBoundedAndTheirTotalsAreNot(t *testing.T) {
	c, log := new(clock), new(bytes.Buffer)
	b := NewBook(c, slog.New(slog.NewTextHandler(log, nil)))
	for i := range ExitsMax + 10 {
		c.now += time.Millisecond
		b.Exits.Note(Outlet{VHost: "/", Name: fmt.Sprint(i), Reason: Expired}, Dropped, 2)
	}
	a := b.Answer(Query{})
	if len(a.Exits) != ExitsMax || a.SinceUnixMillis != 1e12+10 || b.Totals().Exits[Expired][Dropped] != 2*(ExitsMax+10) {
		t.Errorf("there are %d exits since %d, and the totals are %v", len(a.Exits), a.SinceUnixMillis, b.Totals().Exits[Expired])
	}
	if lines := strings.Count(log.String(), "reason=expired"); lines != logBurst {
		t.Errorf("the log has %d lines", lines)
	}
	c.run(b, 10, func() {})
	if unnamed := ExitsMax + 10 - logBurst; strings.Count(log.String(), fmt.Sprintf("unnamed=%d at_least=%d", unnamed, 2*unnamed)) != 1 {
		t.Errorf("the log does not say what it has left out:\n%s", log)
	}
}

func TestASumIsWholeThoughACellRanksItsPartLow(t *testing.T) {
	c := new(clock)
	books := []*Book{NewBook(c, nil), NewBook(c, nil)}
	publish(connect(books[0], "loud"), 5000)
	publish(connect(books[1], "loud"), 1)
	books[1].Exits.Note(Outlet{Name: "q", Reason: Rejected}, Dropped, 1)
	for i := range 300 {
		c.now += time.Millisecond
		publish(connect(books[1], fmt.Sprint(i)), 2)
		books[1].Exits.Note(Outlet{Name: fmt.Sprint(i), Reason: Expired}, Dropped, 1)
	}
	c.now += time.Millisecond
	books[0].Exits.Note(Outlet{Name: "q", Reason: Rejected}, Dropped, 6)
	books[1].Exits.NoteClient(Outlet{Name: "empty", Reason: Purged}, &Client{User: "ann"})
	ask := func(q Query) ([]Answer, error) { return []Answer{books[0].Answer(q), books[1].Answer(q)}, nil }

	if a, _ := Gather(Query{Subject: OfUsers, Measure: Everything, Limit: 1}, ask); len(a.Rows) != 1 || a.Rows[0].Totals[Publishes] != 5001 || !a.IsCut {
		t.Errorf("the busiest is %+v", a)
	}
	if a, _ := Gather(Query{Limit: 1}, ask); len(a.Exits) != 1 || a.Exits[0].Messages[Dropped] != 7 {
		t.Errorf("the latest exit is %+v", a)
	}
}

// BenchmarkAMessage counts one from its publish to its ack, on one of 4,000 connections that have a user each.
func BenchmarkAMessage(bench *testing.B) {
	b := NewBook(new(clock), nil)
	channels := make([]*Account, 4000)
	for i := range channels {
		channels[i] = new(Account)
		connect(b, fmt.Sprint(i)).OpenChannel(channels[i])
	}
	for i := 0; bench.Loop(); i++ {
		in, out := channels[i*7919%len(channels)], channels[i*104729%len(channels)]
		in.AddMessage(Publishes, 100)
		in.AddForExchange("orders", 100, Routed)
		in.Add(Confirms)
		out.AddMessage(Deliveries, 100)
		out.Add(Acks)
	}
}

func TestNoCrowdOfSmallDropsHidesTheLargest(t *testing.T) {
	c := new(clock)
	b := NewBook(c, nil)
	b.Exits.Note(Outlet{VHost: "/", Name: "orders", Reason: MaxLen}, Dropped, 500)
	for i := range 3 * ExitsMax {
		c.now += time.Millisecond
		b.Exits.Note(Outlet{VHost: "/", Name: fmt.Sprint(i), Reason: QueueEnded}, Dropped, 1)
	}
	a, _ := Gather(Query{Limit: 50}, func(q Query) ([]Answer, error) { return []Answer{b.Answer(q)}, nil })
	if len(a.Exits) != 50 || !a.IsCut || a.Exits[0].Name != fmt.Sprint(3*ExitsMax-1) || a.Exits[49].Name != "orders" {
		t.Errorf("the list has %d rows, from %s to %s", len(a.Exits), a.Exits[0].Name, a.Exits[len(a.Exits)-1].Name)
	}
}

func TestASearchByKeyGivesWholeRowsAndNoneOfAnotherUser(t *testing.T) {
	books := []*Book{NewBook(new(clock), nil), NewBook(new(clock), nil)}
	for i, key := range []string{"van-7", "van-8"} {
		books[i].Exits.NotePublish(Outlet{VHost: "/", Name: "vans", User: "ann", Reason: Unroutable}, Dropped, &Client{User: "ann"}, key)
	}
	for user, want := range map[string]uint64{"": 2, "ann": 2, "bob": 0} {
		a, _ := Gather(Query{Search: "VAN-7", User: user}, func(q Query) ([]Answer, error) { return []Answer{books[0].Answer(q), books[1].Answer(q)}, nil })
		var dropped uint64
		for _, x := range a.Exits {
			dropped += x.Messages[Dropped]
		}
		if dropped != want || a.IsCut {
			t.Errorf("the user %q finds %d messages, and a cut: %v", user, dropped, a.IsCut)
		}
	}
}
