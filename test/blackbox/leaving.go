package main

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"slices"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"
)

const (
	// A node that is cut off closes after "about 15 s", and opens "as soon as" it hears the others.
	closeEarliest = 13 * time.Second
	closeLatest   = 22 * time.Second
	reopenLimit   = 15 * time.Second
)

// A tenant is a client that publishes through one node until its connection ends.
type tenant struct {
	*client
	ended   chan struct{}
	code    int // of the connection.close, once ended
	endedAt time.Duration
}

func (r *run) lodge(n *node, queue string, every time.Duration) *tenant {
	c, err := r.dial(n)
	must(err)
	t := &tenant{client: c, ended: make(chan struct{})}
	closed := c.conn.NotifyClose(make(chan *amqp.Error, 1))
	r.clients.Go(func() {
		defer close(t.ended)
		for {
			select {
			case err := <-closed:
				if t.endedAt = r.now(); err != nil {
					t.code = err.Code
				}
				return
			case <-time.After(every):
				c.publish("", queue, false)
			}
		}
	})
	return t
}

// dismissed requires the node to close the connection with 320.
func (t *tenant) dismissed(limit time.Duration, when string) bool {
	if !t.r.expect(ruleLetGo, t.node+" closes its client "+when, true, t.r.returns(limit, func() { <-t.ended }), "") {
		go t.conn.Close()
		return false
	}
	return t.r.expect(ruleLetGo, "the code with which "+t.node+" closes "+when, amqp.ConnectionForced, t.code, "")
}

// kept requires the connection to be open still, and closes it.
func (t *tenant) kept(when string) {
	t.r.expect(ruleLetGo, t.node+" has closed its client "+when, false, t.conn.IsClosed(), "")
	go t.conn.Close()
}

// cutOff keeps nodes apart for long enough that they must let their clients go, or must not.
func cutOff(r *run) {
	acts := []func(*run){strandNode, strandRack, strandDeaf, briefCuts, splitRacks, lastSurvivor}
	for _, i := range r.rng.Perm(len(acts))[:4] {
		r.settle()
		acts[i](r)
		r.settle()
		r.probeEverywhere("after a long cut")
	}
}

func strandNode(r *run) {
	side := r.working()[:1]
	r.strandBeside(side, func() { r.isolate(side...) })
}

func strandRack(r *run) {
	side := r.rackOf(r.working()[0])
	r.strandBeside(side, func() { r.isolate(side...) })
}

func strandDeaf(r *run) {
	side := r.working()[:1]
	r.strandBeside(side, func() { r.cut(r.nodes, side) })
}

func lastSurvivor(r *run) {
	nodes := r.working()
	r.strand(nodes[:1], func() { r.kill(nodes[1:]...) })
}

// strandBeside is strand with bystanders on the majority's side.
func (r *run) strandBeside(side []*node, strike func()) {
	defer r.stand(slices.DeleteFunc(r.working(), func(n *node) bool { return slices.Contains(side, n) })[0])()
	r.strand(side, strike)
}

// strand judges nodes that, after the strike, hear no majority of anything.
func (r *run) strand(side []*node, strike func()) {
	var tenants []*tenant
	for _, n := range side {
		tenants = append(tenants, r.lodge(n, "idle35", 50*time.Millisecond))
	}
	began := r.now()
	strike()
	var windows []func()
	for _, n := range side {
		windows = append(windows, r.window(ruleMinority, n.name, ""))
	}
	for _, t := range tenants {
		if t.dismissed(time.Minute, "when cut off") {
			after := t.endedAt - began
			r.say("%s closed after %v", t.node, after)
			r.expect(ruleLetGo, t.node+" closes about 15 s after a cut", true, closeEarliest < after && after < closeLatest, after.String())
		}
	}
	r.sleep(time.Second)
	r.dawdle([]time.Duration{time.Second, 25 * time.Second}[r.rng.IntN(2)])
	r.linger(4)
	for i, n := range side {
		r.expect(ruleLetGo, n.name+" while cut off", doors{}, r.doorsOf(n), "")
		log, _ := os.ReadFile(r.path(n.name + ".log")) // An unreadable log says nothing.
		r.expect(ruleLetGo, n.name+" logs that it is cut off", true, bytes.Contains(log, []byte("cut off from the cluster")), "")
		windows[i]()
	}
	r.heal()
	healed := r.now()
	for _, n := range side {
		var d doors
		r.eventually(reopenLimit-(r.now()-healed), func() bool {
			d = r.doorsOf(n)
			return d == doors{true, true, true}
		})
		r.say("%s is %+v after %v", n, d, r.now()-healed)
		r.expect(ruleLetGo, n.name+" after the heal", doors{true, true, true}, d, "")
	}
}

// doors are the ways in which a node says that it is open.
type doors struct{ amqp, ready, metric bool }

func (r *run) doorsOf(n *node) (d doors) {
	if c, err := r.dial(n); err == nil {
		d.amqp = true
		go c.close()
	}
	code, _ := fetch(n.url() + "/readyz")
	_, metrics := fetch(n.url() + "/metrics")
	d.ready, d.metric = code == http.StatusOK, !bytes.Contains(metrics, []byte("\ndrover_cut_off 1"))
	return d
}

// briefCuts add up to more than 15 s, which must not count.
func briefCuts(r *run) {
	n := r.working()[0]
	t := r.lodge(n, "idle35", 50*time.Millisecond)
	for range 3 {
		r.isolate(n)
		r.sleep(7 * time.Second)
		r.heal()
		r.settle()
	}
	t.kept("after cuts of 7 s")
}

// splitRacks parts two racks from the others. A node whose side has the majority of one of its queues must serve it.
func splitRacks(r *run) {
	s, first := r.settle(), r.rng.IntN(racks)
	side := append(r.rackOf(r.nodes[first]), r.rackOf(r.nodes[(first+1)%racks])...)
	tenants := map[*tenant]string{}
	for _, n := range r.nodes {
		i := slices.IndexFunc(s.Queues, func(q Placement) bool {
			return slices.Contains(r.declared, q.Name) && slices.Contains(q.Voters, n.name) && slices.Contains(side, n) == (q.copiesOn(side) > 1)
		})
		if i >= 0 {
			tenants[r.lodge(n, s.Queues[i].Name, 200*time.Millisecond)] = s.Queues[i].Name
		}
	}
	r.sleep(time.Second)
	r.isolate(side...)
	r.sleep(closeLatest)
	for t, queue := range tenants {
		r.expect(ruleAvailable, queue+" confirms on its side of a split, through "+t.node, true, t.fill("", 1, queue), "")
		t.kept("on the side of its queue's majority")
	}
	r.heal()
}

// farewell drains, stops and services nodes under busy publishers. Each must be told with 320,
// and only after the confirm of every message that the node passed on.
func farewell(r *run) {
	for _, i := range r.rng.Perm(3) {
		r.settle()
		n := r.working()[0]
		var tenants []*tenant
		for i := range 4 {
			tenants = append(tenants, r.lodge(n, fmt.Sprint("idle", i), 2*time.Millisecond))
		}
		r.dawdle(2 * time.Second)
		switch i {
		case 0:
			r.drain(n)
		case 1:
			r.stop(n)
		case 2:
			r.order("maintenance", "on", n.name)
		}
		for _, t := range tenants {
			t.dismissed(hangLimit, "when it leaves")
			r.with(func(rec *Record) { rec.Dismissed = append(rec.Dismissed, t.channel) })
		}
		r.heal()
		if i == 2 {
			r.order("maintenance", "off", n.name)
		}
		r.undrainAll()
	}
	patience(r)
	loseRackDisks(r)
}

// patience takes a queue's majority away, and times the answers that the compatibility page gives for that.
func patience(r *run) {
	const queue = "idle5"
	copies := r.copiesOf(queue)
	r.rng.Shuffle(len(copies), func(i, j int) { copies[i], copies[j] = copies[j], copies[i] })
	publisher, err := r.dial(copies[0])
	must(err)
	getter, err := r.dial(copies[0])
	must(err)
	r.expect(ruleAvailable, queue+" confirms", true, publisher.fill("", 1, queue), "")
	r.kill(copies[1:]...)
	began, got := r.now(), make(chan error, 1)
	go func() {
		_, err := getter.reader(style{queue: queue, hold: 1, shared: true}, nil).getOne()
		got <- err
	}()
	var outcome Outcome
	if r.expect(ruleHang, "a publish without a majority is answered", true, r.returns(45*time.Second, func() { outcome = <-publisher.publish("", queue, false) }), "") {
		r.expect(ruleInterface, "the answer to a publish without a majority", nacked, outcome, "")
		r.expect(ruleInterface, "the nack waits 30 s", true, r.now()-began > 28*time.Second, (r.now() - began).String())
		r.expect(ruleInterface, "the error of declaring a queue without a majority", nil, publisher.declare(queue), "")
	}
	if r.expect(ruleHang, "a get without a majority is answered", true, r.returns(30*time.Second, func() { err = <-got }), "") {
		refusal, _ := err.(*amqp.Error)
		r.expect(ruleInterface, "a get without a majority gives 541", true, refusal != nil && refusal.Code == amqp.InternalError, fmt.Sprint(err))
	}
	r.heal()
	go publisher.close()
	go getter.close()
}

// loseRackDisks empties every disk in the rack that has two of a queue's five copies.
func loseRackDisks(r *run) {
	const queue = "five-copies"
	r.settle()
	c, err := r.dial(r.working()[0])
	must(err)
	must(c.declare(queue))
	r.declared = append(r.declared, queue)
	r.unread.Store(queue, true)
	r.expect(ruleAvailable, queue+" confirms", true, c.fill("", 200, queue), "")
	c.close()
	copies := r.copiesOf(queue)
	rack := r.rackOf(copies[slices.IndexFunc(copies, func(n *node) bool {
		return slices.ContainsFunc(copies, func(o *node) bool { return o != n && o.rack == n.rack })
	})])
	r.kill(rack...)
	for _, n := range rack {
		emptyDisk(r, n)()
	}
	r.probe("with a rack's disks lost")
	r.heal()
}
