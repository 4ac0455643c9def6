package sim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
	machine "github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/server/backup"
	"github.com/drover-mq/drover/test/lab/history"
)

// savedQueue has a backlog, which is restored into drillQueue.
const savedQueue, drillQueue = "saved", "drill"

// Backups is Run with an operator who keeps making incremental backups, restoring a queue from them, and pruning them.
// A backup must have every message that was confirmed before it and is unconsumed after it, wherever that has been meanwhile.
// A restore must bring back exactly the backup's messages, in order.
func Backups(seed uint64, w io.Writer) Result {
	return runWithBackups(seed, w, func(c *cluster) {
		c.endlessLoop("ring", c.expiringInto("ring"))
		c.delayed("a-timer") // Its target is captured first.
		c.delayedByExchange("timer")
	})
}

// BackupsAmidMoves is Backups with an operator who keeps moving dead letters back.
func BackupsAmidMoves(seed uint64, w io.Writer) Result {
	return runWithBackups(seed, w, func(c *cluster) {
		c.endlessLoop("ring", nil)
		c.keepMovingBack("ring-wait")
	})
}

// BackupsAmidWorkers is Backups with a worker that has no transactions. A backup must have each job or its result.
func BackupsAmidWorkers(seed uint64, w io.Writer) Result {
	return runWithBackups(seed, w, func(c *cluster) {
		results := c.declareNow("a-results", nil) // It is captured first.
		p := c.newPipeline(c.declareNow("jobs", nil), results, "")
		c.newPublisher(p.jobs).start()
		p.newWorker().start()
	})
}

// BackupsAmidEndings is Backups with queues that end while they owe dead letters and held jobs.
func BackupsAmidEndings(seed uint64, w io.Writer) Result {
	return runWithBackups(seed, w, func(c *cluster) {
		c.endUnderWorkers("held")
		c.endBeforeLetters("hasty", false)
	})
}

// BackupsOfShelves is Backups with queues that keep boarding and waking.
func BackupsOfShelves(seed uint64, w io.Writer) Result {
	c := newCluster(seed, w)
	c.grouping = grouping{placementGroups: pick(c, 1, 2), spillsAsUsual: true, boardAfter: boardAfterOf(seed)}
	return c.runWithBackups(func(c *cluster) {
		for i := range c.shape.nodes {
			c.idleQueue(fmt.Sprint("idle", i))
			c.quietQueue(fmt.Sprint("quiet", i))
		}
		c.pass(10 * time.Second)
	})
}

func runWithBackups(seed uint64, w io.Writer, workload func(*cluster)) Result {
	return newCluster(seed, w).runWithBackups(workload)
}

func (c *cluster) runWithBackups(workload func(*cluster)) Result {
	return c.run(func(c *cluster) {
		first := len(c.queues)
		c.backlogToSave()
		workload(c)
		c.declareNow(drillQueue, nil)
		c.queues = slices.DeleteFunc(c.queues, func(q *queue) bool { return q.Name == drillQueue }) // It has no clients.
		c.busy++
		c.runBackupClient(func(k *backupClient) {
			repository, err := backup.Open(bucket{}, nil)
			c.must(err)
			a := archivist{backupClient: k, first: first, job: &backup.Job{Cluster: k, Repository: repository, Parallel: 1, Patience: 10 * time.Second}}
			for isDone := false; !isDone && c.err == nil; _ = k.Sleep(context.Background(), c.between(0, 2*time.Second)) {
				isDone = a.round()
			}
			for _, p := range c.pipelines() {
				p.collect()
			}
			c.busy--
		})
	})
}

func (c *cluster) pipelines() (all []*pipeline) {
	for _, o := range c.consumers {
		if o.pipeline != nil && !slices.Contains(all, o.pipeline) {
			all = append(all, o.pipeline)
		}
	}
	return all
}

func (c *cluster) backlogToSave() {
	q := c.declareNow(savedQueue, nil)
	p := c.newPublisher(q)
	p.gapMax = 100 * time.Millisecond
	p.start()
	o := c.newConsumer(q)
	o.autoAck, o.gets, o.workMax = false, false, 500*time.Millisecond
	o.start()
}

func (c *cluster) expiringInto(name string) amqp.Table {
	args := toQueue(name)
	args["x-message-ttl"] = pick(c, 1, 50, 500)
	return args
}

// keepMovingBack returns the dead letters in a queue to where they died.
func (c *cluster) keepMovingBack(name string) {
	c.connect(nil, func(k *connection) {
		k.onEnd = func() { c.keepMovingBack(name) }
		var move func(*broker.Channel)
		move = func(ch *broker.Channel) {
			ch.Get(name, false, func(d *broker.Delivery, err *amqp.Error) {
				switch {
				case !k.ok(err):
				case d == nil:
					c.After(c.between(0, time.Second), func() { k.send(move) })
				default:
					ch.MoveBack(d, func(moved bool, err *amqp.Error) {
						if k.ok(err) && moved {
							c.counts["letters moved back"]++
							k.send(move)
						} else {
							k.abandon()
						}
					})
				}
			})
		}
		k.send(move)
	})
}

// endlessLoop has messages that are rejected until the heal. They wait in another queue, which has those arguments, and come back.
func (c *cluster) endlessLoop(name string, args amqp.Table) {
	c.declareNow(name+"-wait", args)
	q := c.declareNow(name, toQueue(name+"-wait"))
	q.unordered, q.via = true, []string{name + "-wait"}
	c.newPublisher(q).start()
	rejecting := 0
	c.repeat(100*time.Millisecond, func() {
		rejecting++
		c.insist("reject a message", func(ch *broker.Channel, done func(*amqp.Error)) {
			ch.Get(name, false, func(d *broker.Delivery, err *amqp.Error) {
				if d != nil {
					number, _ := numberOf(d.Message.Body())
					c.tell("%s: message %d is rejected", name, c.messages[number].id)
					ch.Settle(d.Tag, false, broker.Reject)
				}
				done(err)
			})
		}, func() { rejecting-- })
	})
	// A rejected message comes back as a new one, which the history would take for an unflagged repeat if the consumer had seen it.
	c.busy++
	c.when(func() bool { return c.healed && rejecting == 0 }, func() {
		c.busy--
		o := c.newConsumer(q)
		o.autoAck, o.gets, o.shared = false, false, true
		o.start()
	})
}

// archivist is the operator of Backups. It judges the queues from first on.
type archivist struct {
	*backupClient
	first int
	job   *backup.Job
	// drilled are the messages that restores have put into drillQueue.
	drilled []int
	// results are those of workers in the latest backup.
	results map[string]bool
}

// round makes one backup. It reports whether that began after the heal, and is complete.
func (a *archivist) round() bool {
	c, ctx := a.c, context.Background()
	began, wasHealed := c.Now(), c.healed
	taken, err := a.job.Take(ctx, backup.TakeOptions{})
	if c.must(err); err != nil {
		return true
	}
	_, err = a.job.Repository.Delete(ctx, 1, false, func(all []*backup.Summary) ([]*backup.Summary, error) { return a.job.Repository.Outdated(ctx, all, 1) })
	c.must(err)
	contents := map[string][]int{}
	a.results = map[string]bool{}
	verified, err := a.job.Verify(ctx, &taken.Summary, func(q meta.Name, m machine.Exported) {
		body := amqp.Message(m.Payload).Body()
		number, isNumbered := numberOf(body)
		if !isNumbered {
			a.results[string(body)] = true
		}
		contents[q.Name] = append(contents[q.Name], number)
	})
	if err != nil || verified.State != taken.State {
		c.failf("a backup that was %s is verified as %+v, %v", taken.State, verified, err)
	}
	c.tell("OPERATOR: a backup of %d messages is %s %v", taken.Messages, taken.State, taken.Gaps)
	if c.counts["backups that are "+string(taken.State)]++; taken.State != backup.Complete {
		return false
	}
	a.judge(contents, began)
	if wasHealed {
		c.insist("delete "+drillQueue, func(ch *broker.Channel, done func(*amqp.Error)) {
			ch.DeleteQueue(drillQueue, false, false, func(_ int, err *amqp.Error) { done(err) })
		}, func() { a.resume() })
		a.suspend(struct{}{})
	} else {
		a.restore(&taken.Summary)
		a.drilled = append(a.drilled, contents[savedQueue]...)
	}
	return wasHealed
}

func (a *archivist) judge(contents map[string][]int, began time.Duration) {
	c := a.c
	if !slices.Equal(contents[drillQueue], a.drilled) {
		c.failf("restores brought back the messages %v, and not %v", contents[drillQueue], a.drilled)
	}
	for _, p := range c.pipelines() {
		for id, job := range p.jobs.Publishes {
			isWaiting := func(number int) bool { return c.messages[number].id == uint32(id) }
			if job.Outcome == history.Confirmed && job.Answered < began && !a.results[resultOf(uint32(id))] && !slices.ContainsFunc(contents[p.jobs.Name], isWaiting) {
				c.failf("a complete backup that began at %v has neither job %d nor its result", began, id)
			}
		}
	}
	standIns := slices.DeleteFunc(slices.Collect(maps.Keys(contents)), func(name string) bool { return !strings.HasPrefix(name, "ended.") })
	c.counts["closed queues in backups"] += len(standIns)
	for _, q := range c.queues[a.first:] {
		// A message that is delivered without acks is gone before its consumer has it.
		if slices.ContainsFunc(c.consumers, func(o *consumer) bool { return o.queue == q && o.autoAck }) {
			continue
		}
		found := map[uint32]bool{}
		for _, name := range slices.Concat([]string{q.Name, q.entrance}, q.via, standIns) {
			for _, number := range contents[name] {
				if m := c.messages[number]; slices.Contains(m.queues, q) {
					found[m.id] = true
				}
			}
		}
		c.counts["messages judged in backups"] += len(found)
		for id, p := range q.Publishes {
			if p.Outcome == history.Confirmed && p.Answered < began && !q.fates[id].acked && !found[uint32(id)] {
				c.failf("%s: a complete backup that began at %v lacks message %d, which was confirmed at %v and is unconsumed", q.Name, began, id, p.Answered)
			}
		}
	}
}

// restore repeats a restore until it has no gap. Each has so little patience that faults interrupt it.
func (a *archivist) restore(s *backup.Summary) {
	job := backup.Job{Cluster: a.job.Cluster, Repository: a.job.Repository, Parallel: 1, Patience: time.Second}
	options := backup.RestoreOptions{Selection: backup.Selection{VHost: "/", Queue: savedQueue}, Into: drillQueue, Occupied: backup.Append}
	for a.c.err == nil {
		report, err := job.Restore(context.Background(), s, options)
		if !errors.Is(err, backup.ErrRefused) {
			a.c.must(err)
		}
		if err == nil && len(report.Gaps) == 0 {
			a.c.counts["messages restored"] += int(report.Messages + report.Earlier)
			return
		}
		a.c.counts["restores repeated"]++
	}
}
