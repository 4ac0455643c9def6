package mqttload

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"time"

	"github.com/drover-mq/drover/test/lab/cluster"
	"github.com/drover-mq/drover/test/lab/report"
	"github.com/drover-mq/drover/test/lab/rig"
)

// Scene is one run.
type Scene struct {
	Spec
	// Rest is the pause before each reading of the nodes' memory, in which idle queues are stored compactly. Zero reads none.
	Rest   time.Duration
	Steady time.Duration
	// RetiresRack kills a node of the last rack after the steady period, and drains that rack.
	RetiresRack bool
}

// A play is a scene under way. Its cluster is nil if the broker is not the lab's own.
type play struct {
	Scene
	*Fleet
	cluster *cluster.Cluster
	report  *report.Report
}

// PlayOn forms a cluster, plays a scene on it, and removes it.
func PlayOn(ctx context.Context, config cluster.Config, s Scene, r *report.Report) (err error) {
	config.MQTT = true
	c, err := cluster.New(config)
	if err != nil {
		return err
	}
	defer func() {
		r.Violate(c.Crashes()...)
		err = errors.Join(err, c.Close())
	}()
	if err := c.Form(ctx); err != nil {
		return err
	}
	var urls []string
	for _, n := range c.Nodes() {
		urls = append(urls, n.MQTTURL())
	}
	return (&play{Scene: s, cluster: c, report: r}).run(ctx, urls)
}

// PlayAt plays a scene on a broker that is running, and has none of its sessions yet.
func PlayAt(ctx context.Context, urls []string, s Scene, r *report.Report) error {
	if s.RetiresRack || s.Rest > 0 {
		return errors.New("the lab can retire a rack, or read memory, only in a cluster of its own")
	}
	return (&play{Scene: s, report: r}).run(ctx, urls)
}

func (p *play) run(ctx context.Context, urls []string) error {
	var nodes []*url.URL
	for _, text := range urls {
		u, err := url.Parse(text)
		if err != nil {
			return err
		}
		nodes = append(nodes, u)
	}
	p.Fleet = New(p.Scene.Spec, nodes)
	ctx, cancel := context.WithCancel(ctx)
	defer p.Wait()
	defer cancel()
	var before memory
	for _, step := range []func(context.Context) error{
		func(ctx context.Context) (err error) { before, err = p.memory(ctx); return err },
		p.rate("enrolled_per_s", p.Fleet.Sessions, p.Enrol), p.growth("offline_device", p.Fleet.Sessions, &before),
		p.rate("resumed_per_s", p.Fleet.Connected, p.Connect), p.growth("connection", p.Fleet.Connected, &before),
		p.load,
	} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	violations, err := p.Finish(ctx)
	p.report.Violate(violations...)
	return err
}

func (p *play) rate(figure string, count int, do func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		began := time.Now()
		err := do(ctx)
		p.report.Figures[figure] = float64(count) / time.Since(began).Seconds()
		return err
	}
}

// memory is that of all nodes. Live is the heap after a collection, and the stacks.
type memory struct{ liveBytes, residentBytes float64 }

func (p *play) memory(ctx context.Context) (m memory, _ error) {
	if p.Rest == 0 {
		return m, nil
	}
	for _, n := range p.cluster.Nodes() {
		if _, err := n.API().Profile(ctx, "heap?gc=1"); err != nil {
			return m, err
		}
		metrics, err := n.API().Metrics(ctx)
		if err != nil {
			return m, err
		}
		m.liveBytes += metrics["go_gc_heap_live_bytes"] + metrics["go_memstats_stack_inuse_bytes"]
	}
	m.residentBytes = float64(p.cluster.Usage().RSSBytes)
	return m, nil
}

// growth notes what each of some things has added to the memory since the last reading.
func (p *play) growth(thing string, count int, last *memory) func(context.Context) error {
	return func(ctx context.Context) error {
		if p.Rest == 0 || count == 0 {
			return nil
		}
		rig.Sleep(ctx, p.Rest)
		now, err := p.memory(ctx)
		p.report.Figures[thing+"_live_kb"] = (now.liveBytes - last.liveBytes) / 1000 / float64(count)
		p.report.Figures[thing+"_resident_kb"] = (now.residentBytes - last.residentBytes) / 1000 / float64(count)
		*last = now
		return err
	}
}

func (p *play) load(ctx context.Context) (err error) {
	stop, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		p.Publish(ctx, stop)
	}()
	rig.Sleep(ctx, p.Steady/4) // The busiest queues wake meanwhile.
	began, deliveredBefore := time.Now(), p.Delivered()
	rig.Sleep(ctx, p.Steady)
	steadyUntil := time.Now()
	p.report.Figures["delivered_per_s"] = float64(p.Delivered()-deliveredBefore) / steadyUntil.Sub(began).Seconds()
	if p.RetiresRack {
		err = p.retireRack(ctx)
	}
	ended := time.Now()
	close(stop)
	<-stopped
	p.noteWaits("steady", began, steadyUntil)
	if p.RetiresRack {
		p.noteWaits("drain", steadyUntil, ended)
	}
	return err
}

func (p *play) noteWaits(period string, from, to time.Time) {
	waits, unanswered := p.Waits(from, to)
	p.report.Figures[period+"_acked_per_s"], p.report.Figures[period+"_unanswered"] = float64(len(waits))/to.Sub(from).Seconds(), float64(unanswered)
	if len(waits) > 0 {
		p.report.Figures[period+"_p50_ms"], p.report.Figures[period+"_p99_ms"] = 1000*waits[len(waits)/2].Seconds(), 1000*waits[len(waits)*99/100].Seconds()
	}
}

// retireRack times `drover drain` from the moment of the kill.
func (p *play) retireRack(ctx context.Context) error {
	nodes := p.cluster.Nodes()
	rack := nodes[len(nodes)-1].Rack
	via := nodes[slices.IndexFunc(nodes, func(n *cluster.Node) bool { return n.Rack != rack })]
	nodes[len(nodes)-1].Kill()
	began := time.Now()
	if _, err := cluster.Output(p.cluster.Command(ctx, via, "drain", "--rack", rack, "--timeout", "5m")); err != nil {
		return fmt.Errorf("the drain: %w", err)
	}
	p.report.Figures["drain_s"] = time.Since(began).Seconds()
	return nil
}
