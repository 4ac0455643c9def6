package sim

import (
	"fmt"
	"io"
	"regexp"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

// Commits is Run with workers that ack jobs and publish their results in one transaction.
// Exactly one attempt at each job must leave results, and it must leave one in each queue.
func Commits(seed uint64, w io.Writer) Result {
	return run(seed, w, func(c *cluster) { c.transactional("bills") })
}

// WideCommits is Commits with names of queues that are so long that transactions of three jobs need an address book.
func WideCommits(seed uint64, w io.Writer) Result {
	c := newCluster(seed, w)
	c.atomicBytesMax = 4500
	return c.run(func(c *cluster) { c.transactional(strings.Repeat("bills", 48), nil, nil, nil, nil, nil) })
}

// CommitsAmongLetters is Commits with transactions that also reject jobs. Imports pause those dead letters, so results have to pass them.
func CommitsAmongLetters(seed uint64, w io.Writer) Result {
	return run(seed, w, func(c *cluster) {
		c.busy++
		c.declareWhenKnown("rejects", nil, func(*queue) {
			c.insist("bind rejects", func(ch *broker.Channel, done func(*amqp.Error)) {
				ch.Bind(broker.Binding{Source: "amq.fanout", Destination: "rejects"}, done)
			}, func() {
				c.busy--
				c.transactional("bills").rejects = c.newRecipient("rejects")
				c.repeat(10*time.Second, c.pauseLetters)
				c.releaseHolds()
			})
		})
	})
}

// pauseLetters begins an import that makes all dead letters wait.
func (c *cluster) pauseLetters() {
	n := c.any(c.serving)
	if n == nil {
		return
	}
	n.loop.Post(func() {
		n.Feed.Do(meta.BeginImport{Claims: []meta.Claim{{VHost: "/", File: "pause"}}}, func(r meta.Result, err error) {
			if err == nil {
				n.Feed.Do(meta.Import{Ticket: r.Ticket, PausesLetters: []string{"/"}}, func(meta.Result, error) {})
			}
		})
	})
}

// releaseHolds gives those imports up, now and then, for the rest of the run.
func (c *cluster) releaseHolds() {
	if c.metadata.Hold("/").Active() {
		c.order(meta.ReleaseHold{VHosts: []string{"/"}})
	}
	c.After(c.between(time.Second, 10*time.Second), c.releaseHolds)
}

// A billing is a queue of jobs, and the queues of their results.
type billing struct {
	c    *cluster
	name string // of the jobs' queue
	// targets count what they store. saved has the results that their logs have committed, after each target's name.
	targets  []*recipient
	saved    map[[2]string]bool
	jobs     []string
	attempts []*attempt
	rejects  *recipient // of the dead letters, if there are any
	tray     *tray      // may be nil
}

// An attempt is one delivery of a job, in one transaction.
type attempt struct {
	job, result string
	// with is the first attempt of its transaction.
	with *attempt
	// wasRefused says that the commit's error promised that it had no effect.
	wasRefused bool
	rejectsJob bool
}

var resultPattern = regexp.MustCompile(`<result \d+>`)

func (c *cluster) transactional(name string, moreTargets ...amqp.Table) *billing {
	b := &billing{c: c, name: name, saved: map[[2]string]bool{}}
	c.onEntry = func(queue string, entry []byte) {
		if strings.HasPrefix(queue, name) {
			for _, result := range resultPattern.FindAll(entry, -1) {
				b.saved[[2]string{queue, string(result)}] = true
			}
		}
	}
	c.busy++
	b.declareTargets(append(moreTargets, nil, nil, amqp.Table{"x-max-length": pick(c, 3, 100), "x-overflow": "reject-publish"})...)
	return b
}

// declareTargets makes a queue for each table of arguments, and then starts the clients.
func (b *billing) declareTargets(args ...amqp.Table) {
	if len(args) == 0 {
		source := amqp.Table{}
		if b.rejects != nil {
			source["x-dead-letter-exchange"] = "amq.fanout"
		}
		b.c.declareWhenKnown(b.name, deduplicating(source), b.start)
		return
	}
	name := fmt.Sprint(b.name, "-", len(b.targets))
	b.c.declareWhenKnown(name, args[0], func(*queue) {
		b.targets = append(b.targets, b.c.newRecipient(name))
		if len(b.targets) == 1 { // It is reached by its name.
			b.declareTargets(args[1:]...)
			return
		}
		b.c.insist("bind "+name, func(ch *broker.Channel, done func(*amqp.Error)) {
			ch.Bind(broker.Binding{Source: "amq.direct", Destination: name, Key: b.name}, done)
		}, func() { b.declareTargets(args[1:]...) })
	})
}

func (b *billing) start(*queue) {
	b.c.busy--
	b.c.insistOnPublishing(b.name, func(job string) { b.jobs = append(b.jobs, job) })
	for range pick(b.c, 1, 2, 3) {
		b.work()
	}
	b.c.audits = append(b.c.audits, b.unfinished)
}

// work runs a worker for the rest of the run. It commits up to three jobs at a time.
func (b *billing) work() {
	b.c.connect(knowsUpgrade, func(k *connection) {
		k.onEnd, k.onPublished, k.toleratesDrops = b.work, func(uint64, bool) {}, true
		if b.tray != nil {
			k.onReturn = b.tray.returned
		}
		var held []broker.Delivery
		var next func()
		isBusy := false
		next = func() {
			if isBusy = len(held) > 0; isBusy {
				jobs := held[:min(len(held), pick(b.c, 1, 3))]
				held = held[len(jobs):]
				b.c.After(b.c.between(0, pick(b.c, time.Millisecond, 100*time.Millisecond, time.Second)), func() { b.commit(k, jobs, next) })
			}
		}
		k.onDelivery = func(d broker.Delivery) {
			k.send(func(ch *broker.Channel) { ch.Passed(d.Tag) })
			if held = append(held, d); !isBusy {
				next()
			}
		}
		k.send(func(ch *broker.Channel) {
			ch.TxSelect(func(*amqp.Error) {})
			ch.Qos(pick(b.c, 1, 10), 0, false, func(*amqp.Error) {})
			ch.Consume(broker.Consume{Queue: b.name}, func(_ string, err *amqp.Error) { k.ok(err) })
		})
	})
}

func (b *billing) commit(k *connection, jobs []broker.Delivery, then func()) {
	k.send(func(ch *broker.Channel) {
		first := len(b.attempts)
		for _, d := range jobs {
			a := &attempt{job: string(d.Message.Body()), result: fmt.Sprintf("<result %d>", len(b.attempts))}
			b.attempts = append(b.attempts, a)
			a.with = b.attempts[first]
			b.publish(ch, a.result)
			if a.rejectsJob = b.rejects != nil && pick(b.c, true, false, false); a.rejectsJob {
				ch.Settle(d.Tag, false, broker.Reject)
			} else {
				ch.Settle(d.Tag, false, broker.Ack)
			}
		}
		attempts := b.attempts[first:]
		ch.TxCommit(func(err *amqp.Error) {
			for _, a := range attempts {
				b.answered(a, err)
			}
			if k.ok(err) {
				then()
			}
		})
	})
}

func (b *billing) publish(ch *broker.Channel, result string) {
	if b.tray != nil {
		ch.Publish(amqp.NewMessage("amq.direct", trayName, nil, []byte(result)), true, 0)
	}
	for _, t := range b.targets {
		if ch.Publish(amqp.NewMessage("", t.name, nil, []byte(result)), false, 0); b.rejects == nil {
			ch.Publish(amqp.NewMessage("amq.direct", b.name, nil, []byte(result)), false, 0)
			return
		}
	}
}

func (b *billing) answered(a *attempt, err *amqp.Error) {
	if err != nil {
		b.c.counts["commits that failed: "+err.Text]++
		a.wasRefused = strings.Contains(err.Text, "had no effect")
		return
	}
	if b.c.counts["jobs committed"]++; a.rejectsJob {
		b.rejects.expect(a.job)
	}
	for _, t := range b.targets {
		if t.expect(a.result); !b.saved[[2]string{t.name, a.result}] {
			b.c.failf("a commit was answered before %s had saved %s", t.name, a.result)
		}
	}
}

// unfinished is called once all queues are empty.
func (b *billing) unfinished() string {
	results := map[string]int{}
	for _, a := range b.attempts {
		tookEffect := b.targets[0].arrived[a.with.result]
		for _, t := range b.targets {
			if t.arrived[a.result] != tookEffect {
				return fmt.Sprintf("the transaction of %s took effect in part", a.result)
			}
		}
		if tookEffect && a.wasRefused {
			return fmt.Sprintf("%s arrived, although its commit was said to have had no effect", a.result)
		} else if tookEffect {
			results[a.job]++
		}
	}
	for _, t := range b.targets {
		if b.c.stateOf(t.name).Inbox().ExpectsResults() {
			return t.name + " still expects results"
		}
	}
	for _, job := range b.jobs {
		if results[job] != 1 {
			return fmt.Sprintf("%q has %d results in each queue", job, results[job])
		}
	}
	return ""
}
