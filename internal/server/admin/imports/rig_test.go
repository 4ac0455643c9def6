package imports_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/server/admin/imports"
	"github.com/drover-mq/drover/internal/server/admin/rabbit"
)

var errStopped = errors.New("stopped")

// rig is real metadata. It plays the controller's part, one queue or exchange at a time and in any order.
type rig struct {
	*meta.State
	t        *testing.T
	rand     *rand.Rand
	now      time.Time
	bytesMax int64
	// look is called after each entry.
	look func()
	// queueIsDown keeps a hold from passing its present phase.
	queueIsDown bool
	// isSettingUp takes a file for an export, whose routes may lead nowhere.
	isSettingUp bool
}

func newRig(t *testing.T, existing ...string) *rig {
	state := meta.Bootstrap(1, meta.Node{ID: 1, Versions: version.Supported}, meta.User{Name: "admin"})
	r := &rig{State: state, t: t, rand: rand.New(rand.NewPCG(1, 1)), now: time.Unix(1e9, 0), look: func() {}}
	r.isSettingUp = true
	for _, file := range existing {
		r.mustLoad(file)
	}
	r.isSettingUp = false
	return r
}

// fork returns a rig that has restored this one's snapshot.
func (r *rig) fork() *rig {
	next := *r
	state, err := meta.Restore(r.Snapshot())
	if err != nil || !slices.Equal(state.Snapshot(), r.Snapshot()) {
		r.t.Fatal("the snapshot does not give the same state: ", err)
	}
	next.State = state
	return &next
}

// read takes a file in which ' stands for a quote and { begins an item of the vhost /.
func (r *rig) read(file string) imports.File {
	var sections map[string]json.RawMessage
	text := strings.NewReplacer("[{", `[{"vhost": "/", `, ", {", `, {"vhost": "/", `, "'", `"`).Replace("{" + file + "}")
	if err := json.Unmarshal([]byte(text), &sections); err != nil {
		r.t.Fatal(err)
	}
	f := rabbit.ReadFile(sections)
	f.IsExport = f.IsExport || r.isSettingUp
	return f
}

func (r *rig) apply(cmd meta.Command) (meta.Result, error) {
	command, err := meta.EncodeCommand(cmd)
	if err != nil {
		r.t.Fatal(err)
	}
	outcomes, err := r.Apply(meta.Entry{Time: r.now, CatalogBytesMax: r.bytesMax, Requests: []meta.Request{{Command: command}}})
	if err != nil {
		r.t.Fatal(err)
	}
	if r.look(); outcomes[0].Err != nil {
		return meta.Result{}, outcomes[0].Err
	}
	return outcomes[0].Result, nil
}

func (r *rig) do(cmd meta.Command) (meta.Result, error) {
	if c, ok := cmd.(meta.Import); ok {
		policies := r.VHosts.PoliciesAfterImport("/")
		for _, q := range c.Definitions.Queues {
			m, _ := policies.MatchQueue(q.Declaration().Declaration())
			q.InitialMembers, c.Matches = []ident.Node{1}, append(c.Matches, meta.Matched{Match: m, Digest: policies.Digest(m)})
		}
		cmd = c
	}
	result, err := r.apply(cmd)
	r.settle()
	return result, err
}

func (r *rig) mustDo(cmd meta.Command) meta.Result {
	r.t.Helper()
	result, err := r.do(cmd)
	if err != nil {
		r.t.Fatal(err)
	}
	return result
}

// settle matches every name with the sweep of no hold, so that the state machine alone must keep to the phases.
func (r *rig) settle() {
	for {
		sweep := r.unheldSweep()
		found := sweep.Next(r.VHosts.Policies("/"), math.MaxInt, math.MaxInt)
		r.rand.Shuffle(len(found), func(i, j int) { found[i], found[j] = found[j], found[i] })
		for _, m := range found {
			_, _ = r.apply(meta.ApplyPolicies{VHost: "/", Matches: []meta.Matched{m}})
		}
		h := r.Hold("/")
		if !h.Active() || h.Phase == meta.Building || r.queueIsDown {
			return
		}
		_, _ = r.apply(meta.AdvanceHold{VHost: "/", Step: h.Step})
	}
}

func (r *rig) unheldSweep() *meta.Sweep {
	defer func(holds map[string]meta.Hold) { r.Holds = holds }(r.Holds)
	r.Holds = nil
	return r.SweepVHost("/")
}

// run imports a file. before is called ahead of each command, and may stop the import.
func (r *rig) run(file string, before func() error) ([]string, error) {
	do := func(cmd meta.Command) (meta.Result, error) {
		if err := before(); err != nil {
			return meta.Result{}, err
		}
		return r.do(cmd)
	}
	return imports.Run(imports.Cluster{
		Version: r.Upgrade.Active,
		Catalog: func() (*meta.Definitions, error) { return r.Definitions(true), nil },
		Do: func(cmd meta.Command) (total meta.Result, err error) {
			whole, isImport := cmd.(meta.Import)
			if !isImport {
				return do(cmd)
			}
			for _, part := range whole.Split() { // as a node's feed does
				result, err := do(part)
				if total.Skipped = append(total.Skipped, result.Skipped...); err != nil {
					return total, err
				}
			}
			return total, nil
		},
		Pause: func() error { r.now = r.now.Add(time.Second); return nil },
	}, r.read(file))
}

// load stops after some commands, unless that number is negative.
func (r *rig) load(file string, commands int) error {
	_, err := r.run(file, func() error {
		if commands--; commands == -1 {
			return errStopped
		}
		return nil
	})
	return err
}

func (r *rig) mustLoad(file string) {
	r.t.Helper()
	if err := r.load(file, -1); err != nil {
		r.t.Fatal(err)
	}
}

// stopBeforeCommit leaves all of a file made, and its vhost held.
func (r *rig) stopBeforeCommit(file string) {
	commands, trial := 0, r.fork()
	trial.look = func() {}
	_, _ = trial.run(file, func() error { commands++; return nil })
	if err := r.load(file, commands-1); !errors.Is(err, errStopped) {
		r.t.Fatal(err)
	}
}

func (r *rig) declare(name string) error {
	c := meta.DeclareQueue{VHost: "/", Name: name, Durable: true, InitialMembers: []ident.Node{1}}
	c.Match, _ = r.VHosts.Policies("/").MatchQueue(c.Declaration())
	_, err := r.do(c)
	return err
}

func (r *rig) settings(name string) queue.Settings {
	return r.Queues.Lookup(meta.Name{VHost: "/", Name: name}).Settings
}

func (r *rig) exchange(name string) meta.Exchange {
	x, _ := r.VHosts.Exchange(meta.Name{VHost: "/", Name: name})
	return x
}

// picture is what the clients of a vhost can notice.
type picture struct {
	policies              string
	queues                map[string]queue.Settings
	exchanges             map[string]meta.Exchange
	bindings              map[string]int // by source
	permissions, topicals int
}

func (r *rig) picture() picture {
	d := r.Definitions(true)
	p := picture{fmt.Sprint(d.Policies), map[string]queue.Settings{}, map[string]meta.Exchange{}, map[string]int{}, len(d.Permissions), len(d.TopicPermissions)}
	for _, q := range d.Queues {
		p.queues[q.Name] = q.Settings
	}
	for _, x := range d.Exchanges {
		p.exchanges[x.Name] = x
	}
	for _, b := range d.Bindings {
		p.bindings[b.Source]++
	}
	return p
}

func (p picture) equal(o picture) bool {
	isSame := func(a, b meta.Exchange) bool { return a.Closed() == b.Closed() && alternateOf(a) == alternateOf(b) }
	return p.policies == o.policies && maps.Equal(p.queues, o.queues) && maps.EqualFunc(p.exchanges, o.exchanges, isSame) &&
		maps.Equal(p.bindings, o.bindings) && p.permissions == o.permissions
}

func alternateOf(x meta.Exchange) string { return fmt.Sprint(x.HasAlternate, x.Alternate) }

func routeOf(s queue.Settings) string {
	return fmt.Sprintf("%t %q %t %q", s.DeadLetter, s.DeadLetterExchange, s.ReplacesKey, s.DeadLetterKey)
}

// limitsOf gives an absent limit as the greatest, and an overflow that keeps messages as 1.
func limitsOf(s queue.Settings) (all []int64) {
	expires := queue.Limit{Set: s.Expires > 0, N: int64(s.Expires)}
	for _, l := range []queue.Limit{s.MessageTTLMillis, s.MaxLength, s.MaxBytes, s.DeliveryLimit, expires} {
		if !l.Set {
			l.N = math.MaxInt64
		}
		all = append(all, l.N)
	}
	return append(all, int64(min(s.Overflow, 1)))
}

func isTighter(s, than queue.Settings) bool {
	for i, limit := range limitsOf(s) {
		if limit < limitsOf(than)[i] {
			return true
		}
	}
	return false
}

// fault holds a moment of an import to its promises, given the pictures before and after it.
func (p picture) fault(old, final picture, isHeld bool) string {
	if !isHeld && p.policies == old.policies && p.policies != final.policies && !p.equal(old) {
		return "the vhost is half changed, and is not held"
	}
	if p.policies != old.policies && p.policies != final.policies {
		return "the policies are neither the old nor the new: " + p.policies
	}
	var tightened, rerouted, stillTight, unrouted []string
	for name, has := range p.queues {
		had, existed := old.queues[name]
		will := final.queues[name]
		if !existed {
			if has != will {
				return fmt.Sprintf("the new queue %s has %+v, and is to have %+v", name, has, will)
			}
			continue
		}
		for i, limit := range limitsOf(has) {
			if limit != limitsOf(had)[i] && limit != limitsOf(will)[i] {
				return fmt.Sprintf("%s has %+v, with a limit that is neither of %+v nor of %+v", name, has, had, will)
			}
		}
		if routeOf(has) != routeOf(had) && routeOf(has) != routeOf(will) {
			return name + " has a third route"
		}
		noteIf(&tightened, isTighter(has, had) || had.DeadLetter && !has.DeadLetter, name)
		noteIf(&rerouted, had.DeadLetter && routeOf(has) != routeOf(had), name)
		noteIf(&stillTight, isTighter(has, will), name)
		noteIf(&unrouted, will.DeadLetter && routeOf(has) != routeOf(will), name)
	}
	for name, x := range p.exchanges {
		had, existed := old.exchanges[name]
		will := final.exchanges[name]
		if !existed && p.bindings[name] < final.bindings[name] && !x.Unfinished {
			return name + " lacks bindings, and does not say so"
		}
		if alternateOf(x) != alternateOf(had) && alternateOf(x) != alternateOf(will) && !x.Closed() {
			return name + " has a third alternate"
		}
		noteIf(&tightened, had.HasAlternate && !x.HasAlternate, name)
		noteIf(&rerouted, !x.Closed() && (!existed || alternateOf(x) != alternateOf(had)), name)
		noteIf(&unrouted, x.Closed() || will.HasAlternate && alternateOf(x) != alternateOf(will), name)
	}
	isBuilt := len(p.queues) == len(final.queues) && len(p.exchanges) == len(final.exchanges) && maps.Equal(p.bindings, final.bindings)
	switch {
	case p.permissions > old.permissions && (!isBuilt || p.topicals < final.topicals):
		return "a permission comes too soon"
	case len(tightened)+len(rerouted) > 0 && (!isBuilt || len(stillTight) > 0):
		return fmt.Sprintf("%v are tightened and %v rerouted, while routes are missing or %v have their old limits", tightened, rerouted, stillTight)
	case len(tightened) > 0 && len(unrouted) > 0:
		return fmt.Sprintf("%v are tightened before %v have their routes", tightened, unrouted)
	}
	return ""
}

func noteIf(names *[]string, holds bool, name string) {
	if holds {
		*names = append(*names, name)
	}
}

// watch has each entry judged from now on, and returns what an undisturbed import of the file ends with.
func (r *rig) watch(file string) (final picture) {
	old, trial := r.picture(), r.fork()
	trial.mustLoad(file)
	final = trial.picture()
	r.look = func() {
		if fault := r.picture().fault(old, final, r.Hold("/").Active()); fault != "" {
			r.t.Fatalf("%s\nfrom %.2000s\nto %.2000s", fault, old.policies, final.policies)
		}
	}
	return final
}

// judge stops an import after each of its commands in turn, restarts the metadata, and repeats the import. It returns the last outcome.
func judge(t *testing.T, existing, file string, beneath ...string) *rig {
	t.Helper()
	start := newRig(t, append(beneath, existing)...)
	for commands := 0; ; commands++ {
		r := start.fork()
		final := r.watch(file)
		err := r.load(file, commands)
		if err != nil && !errors.Is(err, errStopped) {
			t.Fatal(err)
		}
		if p := r.picture(); !p.equal(start.picture()) && !p.equal(final) && !r.ImportIsUnfinished("/") {
			t.Fatalf("after %d commands nothing shows that the import has stopped", commands)
		}
		r.State = r.fork().State
		if r.mustLoad(file); !r.picture().equal(final) || r.ImportIsUnfinished("/") {
			t.Fatalf("a repeat after %d commands ends with %+v", commands, r.picture())
		}
		if err == nil {
			return r
		}
	}
}

func policyItem(name, pattern, applyTo string, priority int, definition string) string {
	return fmt.Sprintf(`{'name': '%s', 'pattern': '%s', 'apply-to': '%s', 'priority': %d, 'definition': {%s}}`, name, pattern, applyTo, priority, definition)
}

func policyList(items ...string) string { return "'policies': [" + strings.Join(items, ", ") + "]" }

// fillers are enough policies of some priority to end a command.
func fillers(priority int) string {
	var items []string
	for i := range 500 {
		items = append(items, policyItem(fmt.Sprint("f", i), fmt.Sprintf("^f%d$", i), "queues", priority, `'max-length': 5`))
	}
	return strings.Join(items, ", ")
}
