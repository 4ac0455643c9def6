package sim

import (
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin/imports"
)

// Imports is Run with operators who import files of definitions during the storm.
func Imports(seed uint64, w io.Writer) Result {
	return run(seed, w, func(c *cluster) {
		c.imported("imported")
		c.await("the first import", 5*time.Minute, func() bool { return c.onMetadata != nil })
	})
}

// imported has a queue whose backlog is shed by a file's policy, through a new exchange, into a queue whose old limit the file lifts.
// So each confirmed message must reach that second queue, wherever an import stops and whichever queue is down.
// Two operators import that file, and a third imports another into the same vhost.
func (c *cluster) imported(name string) {
	source, spill := name+"-source", name+"-spill"
	policy := func(queue string, definition amqp.Table) meta.Policy {
		return meta.Policy{VHost: "/", Name: queue, Pattern: "^" + queue + "$", ApplyTo: "queues", Definition: definition}
	}
	old := meta.Definitions{
		Policies: []meta.Policy{policy(name, amqp.Table{"max-length": int64(0)})},
		Queues:   []*meta.Queue{{VHost: "/", Name: name, Durable: true}, {VHost: "/", Name: source, Durable: true}},
	}
	file := meta.Definitions{
		Policies:  []meta.Policy{policy(name, amqp.Table{"max-length": int64(1 << 40)}), policy(source, amqp.Table{"max-length": int64(0), "dead-letter-exchange": spill})},
		Exchanges: []meta.Exchange{{VHost: "/", Name: spill, Type: "direct", Durable: true}},
	}
	for i := range pick(c, 0, 600) { // The binding that matters may come a command later.
		file.Bindings = append(file.Bindings, meta.Binding{VHost: "/", Source: spill, Destination: name, Key: fmt.Sprint(i)})
	}
	file.Bindings = append(file.Bindings, meta.Binding{VHost: "/", Source: spill, Destination: name, Key: source})
	file.Bindings = append(file.Bindings, meta.Binding{VHost: "/", Source: "amq.direct", Destination: name, Key: name}) // for watchImport
	other := meta.Definitions{Policies: []meta.Policy{policy(name+"-other", amqp.Table{"max-length": int64(1)})}}

	c.importUntilDone(old, func() {
		q := c.addQueue(name)
		q.entrance = source
		c.addQueue(source)
		p := c.newPublisher(q)
		p.key, p.winding = source, c.healed
		p.start()
		c.newConsumer(q).start()
		for _, d := range []meta.Definitions{file, file, other} {
			c.importUntilDone(d, func() {})
		}
		c.watchImport(source, q)
	})
}

// watchImport cuts off most copies of the target as the file's hold begins, in half of the runs.
// It requires that the source gets its limit, and the target a binding in force, only after the target has committed the lifting of its own.
func (c *cluster) watchImport(source string, target *queue) {
	strikes := c.oneIn(2)
	c.onMetadata = func() {
		record := c.recordOf(target)
		if strikes && c.metadata.VHosts.PoliciesAfterImport("/").Get(source, false) != nil {
			strikes = false
			c.After(0, func() {
				if voters := c.voters(record.Group); !c.calm && len(voters) > 1 {
					partitionOf(func(*cluster) []*node { return voters[1:] })(c)
				}
			})
		}
		isBound := slices.ContainsFunc(c.metadata.VHosts.BindingsInForce(meta.Name{VHost: "/", Name: "amq.direct"}), func(b *meta.Binding) bool { return b.Group == record.Group })
		if !isBound && !c.metadata.Queues.Lookup(meta.Name{VHost: "/", Name: source}).Settings.MaxLength.Set {
			return
		}
		if settings, _, _ := c.groups[record.Group].state.Settings(); settings.MaxLength.N == 0 {
			c.failf("%s sheds its messages, or a new binding routes, while %s still has its old limit", source, target.Name)
		}
	}
}

// importUntilDone imports a file through any node, a little later. It repeats the import until that has succeeded.
func (c *cluster) importUntilDone(d meta.Definitions, then func()) {
	c.busy++
	c.After(c.between(0, 4*time.Second), func() {
		ended := func(skipped []string, err error) {
			c.tell("OPERATOR: an import ends with %v", err)
			if c.busy--; err != nil {
				c.counts["imports that stopped"]++
				c.importUntilDone(d, then)
				return
			}
			if c.counts["imports"]++; len(skipped) > 0 {
				c.counts["imports that skipped something"]++
				c.importUntilDone(d, then)
				return
			}
			then()
		}
		if n := c.any(func(n *node) bool { return c.serving(n) && knowsUpgrade(n) }); n != nil {
			c.importThrough(n, d, ended)
		} else {
			ended(nil, errImportCutOff)
		}
	})
}

var errImportCutOff = errors.New("the node that ran the import has stopped")

// importThrough runs the product's importer as a coroutine, which waits for each answer in simulated time.
func (c *cluster) importThrough(n *node, d meta.Definitions, ended func([]string, error)) {
	p := n.process
	var resume func() (struct{}, bool)
	resume, _ = iter.Pull(func(yield func(struct{}) bool) {
		// await gives up if the node has died, or now and then as an operator would.
		await := func(start func(done func(error))) error {
			if !c.healed && c.oneIn(20) {
				return errImportCutOff
			}
			answer, isAnswered := errImportCutOff, false
			p.loop.Post(func() { start(func(err error) { answer, isAnswered = err, true }) })
			for !isAnswered && n.process == p && n.running() {
				c.After(20*time.Millisecond, func() { resume() })
				yield(struct{}{})
			}
			return answer
		}
		ended(imports.Run(imports.Cluster{
			Version: n.ActiveVersion(),
			Catalog: func() (*meta.Definitions, error) {
				var catalog *meta.Definitions
				err := await(func(done func(error)) {
					p.Feed.Definitions(true, func(d *meta.Definitions, err error) { catalog = d; done(err) })
				})
				return catalog, err
			},
			Do: func(cmd meta.Command) (meta.Result, error) {
				var result meta.Result
				err := await(func(done func(error)) { p.Feed.Do(cmd, func(r meta.Result, err error) { result = r; done(err) }) })
				return result, err
			},
			Pause: func() error {
				return await(func(done func(error)) { p.loop.After(time.Second, func() { done(nil) }) })
			},
		}, imports.File{Definitions: d}))
	})
	resume()
}
