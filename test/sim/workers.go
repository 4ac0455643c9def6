package sim

import (
	"fmt"
	"io"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

// Workers is Run with workers that take a job, publish its result without confirms, and ack the job.
// However their nodes, queues and connections fail, every job must end with a result.
func Workers(seed uint64, w io.Writer) Result {
	return run(seed, w, func(c *cluster) {
		c.startWorkers("by-name", nil, false)
		c.startWorkers("routed", nil, true)
		c.startWorkers("bounded", amqp.Table{"x-max-length": 2, "x-overflow": "reject-publish"}, c.oneIn(2))
	})
}

// A pipeline is a queue of jobs and a queue of their results. The jobs have a history like any other messages.
type pipeline struct {
	c             *cluster
	jobs, results *queue
	exchange      string // that leads to results
	// done has the jobs whose results have been consumed.
	done map[string]bool
}

func (c *cluster) newPipeline(jobs, results *queue, exchange string) *pipeline {
	p := &pipeline{c: c, jobs: jobs, results: results, exchange: exchange, done: map[string]bool{}}
	if exchange != "" {
		c.fanoutTo(exchange, results)
	}
	c.audits = append(c.audits, p.unfinished)
	return p
}

func (c *cluster) startWorkers(name string, resultArgs amqp.Table, routed bool) {
	exchange := ""
	if routed {
		exchange = name
	}
	p := c.newPipeline(c.declareNow(name+"-jobs", nil), c.declareNow(name+"-results", resultArgs), exchange)
	c.newPublisher(p.jobs).start()
	workers := pick(c, 1, 1, 2)
	for range workers {
		o := p.newWorker()
		o.shared = workers > 1
		o.start()
	}
	p.collect()
}

func (p *pipeline) newWorker() *consumer {
	o := p.c.newConsumer(p.jobs)
	o.autoAck, o.pipeline = false, p
	return o
}

func resultOf(job uint32) string { return fmt.Sprint("the result of job ", job) }

// publishResult precedes the ack of a job.
func (p *pipeline) publishResult(k *connection, job uint32) {
	p.c.counts["results published"]++
	k.send(func(ch *broker.Channel) {
		ch.PublishUnconfirmed(amqp.NewMessage(p.exchange, p.results.Name, nil, []byte(resultOf(job))), false)
	})
}

// collect consumes the results for the rest of the run.
func (p *pipeline) collect() {
	p.c.connect(nil, func(k *connection) {
		k.onEnd = p.collect
		k.onDelivery = func(d broker.Delivery) {
			p.done[string(d.Message.Body())] = true
			k.send(func(ch *broker.Channel) {
				ch.Passed(d.Tag)
				ch.Settle(d.Tag, false, broker.Ack)
			})
		}
		k.send(func(ch *broker.Channel) {
			ch.Consume(broker.Consume{Queue: p.results.Name}, func(_ string, err *amqp.Error) { k.ok(err) })
		})
	})
}

// unfinished names a job that a worker has acked, and that has no result yet. The caller has found both queues empty.
func (p *pipeline) unfinished() string {
	for id, f := range p.jobs.fates {
		if f.acked && !p.done[resultOf(uint32(id))] {
			return fmt.Sprintf("%s: job %d is in neither queue", p.jobs.Name, id)
		}
	}
	return ""
}

// takeUp lets a worker's connection hear what only a worker may.
func (p *pipeline) takeUp(k *connection) {
	k.onPublished = func(uint64, bool) {}
	k.toleratesDrops = true
}
