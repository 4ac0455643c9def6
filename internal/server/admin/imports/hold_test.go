package imports_test

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/server/admin/imports"
)

func numbered(step int) string {
	return policyList(forQueues("default", "", step, `'max-length': 100`), forQueues("app", "^app", 2*step, `'max-length': 500`))
}

// boundExchange has more bindings than one command holds.
func boundExchange(bindings int) string {
	var items []string
	for i := range bindings {
		items = append(items, fmt.Sprintf(`{'source': 'x', 'destination': 'orders', 'destination_type': 'queue', 'routing_key': 'k%d'}`, i))
	}
	return plainOrders + `'exchanges': [{'name': 'x', 'type': 'direct'}], 'bindings': [` + strings.Join(items, ", ") + "]"
}

func (r *rig) mustRefuse(file, reason string) {
	r.t.Helper()
	before, hold := r.picture(), r.Hold("/")
	err := r.load(file, -1)
	if meta.KindOf(err) != meta.Precondition || !strings.HasPrefix(err.Error(), "nothing was imported") || !strings.Contains(err.Error(), reason) {
		r.t.Fatalf("the import ends with %v", err)
	}
	if !r.picture().equal(before) || r.Hold("/").Phase != hold.Phase {
		r.t.Fatalf("the refused import has left %+v and %+v", r.picture(), r.Hold("/"))
	}
}

func TestOnlyItsOwnFileOpensAnExchangeThatIsPartlyBound(t *testing.T) {
	t.Parallel()
	r, file := newRig(t, ""), boundExchange(1200)
	if err := r.load(file, 3); !errors.Is(err, errStopped) || !r.exchange("x").Unfinished {
		t.Fatal(err, r.exchange("x"))
	}
	r.mustRefuse(boundExchange(1), "has not finished")
	r.mustDo(meta.DeclareExchange{Exchange: meta.Exchange{VHost: "/", Name: "x", Type: "direct", Durable: true}})
	r.mustDo(meta.Import{Definitions: r.read(boundExchange(1)).Definitions})
	if !r.exchange("x").Unfinished {
		t.Fatal("the exchange is open")
	}
	if r.mustLoad(file); r.exchange("x").Unfinished || r.exchange("x").Held || r.picture().bindings["x"] != 1200 {
		t.Errorf("after the repeat it is %+v", r.exchange("x"))
	}
}

func TestAnotherFileIsRefusedWhileAnImportHasStopped(t *testing.T) {
	t.Parallel()
	r, other := newRig(t, appQueues+policyList(generalLimit, wideExemption)), policyList(forQueues("other", "^other", 0, `'max-length': 7`))
	r.stopBeforeCommit(narrowedFile)
	began := r.now
	if r.mustRefuse(other, meta.HoldAdvice); r.now.Sub(began).Seconds() != 30 {
		t.Errorf("it has waited %v for an import that might be under way", r.now.Sub(began))
	}
	r.mustLoad(`'users': [{'name': 'ann', 'password_hash': ''}], 'vhosts': [{'name': 'v'}], 'queues': [{'name': 'q', 'vhost': 'v', 'durable': true}]`)
	r.mustLoad(narrowedFile)
	r.mustLoad(other)
}

// Each file takes away one of the two policies that keep a queue from a limit of 1, and the second brings another.
// The first is begun between two commands of the second, and gets its turn when that has ended.
func TestImportsOfDifferentPoliciesDoNotActOnEachOthersLeftovers(t *testing.T) {
	t.Parallel()
	const keeps = `'consumer-timeout': 1`
	before := `'queues': [{'name': 'q', 'durable': true}], ` + policyList(forQueues("a", "^q$", 9, keeps), forQueues("b", "^q$", 8, keeps), forQueues("z", "", 0, `'max-length': 1`))
	first, second := policyList(forQueues("a", "^other$", 9, keeps)), policyList(forQueues("b", "^other$", 8, keeps), fillers(5), forQueues("c", "^q$", 1, keeps))
	for turn, overlapped := 1, true; overlapped; turn++ {
		r, commands := newRig(t, before), 0
		r.look = func() {
			if r.settings("q").MaxLength.Set {
				t.Fatalf("before command %d, the queue has fallen to the limit", turn)
			}
		}
		_, err := r.run(second, func() error {
			if commands++; commands == turn+1 {
				waiting := r.picture()
				if err := r.load(first, 5); !errors.Is(err, errStopped) || !r.picture().equal(waiting) {
					t.Errorf("before command %d, the other import does not wait: %v", turn, err)
				}
			}
			return nil
		})
		overlapped = commands > turn
		if err := cmp.Or(err, r.load(first, -1)); err != nil || r.VHosts.Policies("/").Get("a", false).Pattern != "^other$" {
			t.Errorf("before command %d: %v", turn, err)
		}
	}
}

func TestAReleaseGoesBackToTheOldPoliciesAndStopsTheImport(t *testing.T) {
	t.Parallel()
	r := newRig(t, appQueues+policyList(generalLimit, wideExemption))
	old, commands := r.picture(), 0
	var released meta.Result
	_, err := r.run(boundExchange(1200)+", "+narrowedFile, func() error {
		if commands++; commands == 5 {
			released = r.mustDo(meta.ReleaseHold{VHosts: []string{"/"}})
		}
		return nil
	})
	if err == nil || !strings.Contains(err.Error(), "an operator has released it") {
		t.Errorf("the import ends with %v", err)
	}
	now := r.fork().picture()
	if x := r.exchange("x"); x.Closed() || !slices.Equal(released.Opened, []string{"x"}) || r.ImportIsUnfinished("/") {
		t.Errorf("the release answers %+v, and leaves %+v", released, x)
	}
	if now.policies != old.policies || now.queues["app.billing"] != old.queues["app.billing"] {
		t.Errorf("it leaves %+v", now)
	}
	r.mustLoad(numbered(1))
}

func TestWhatOthersDoDuringAHoldTakesEffectWhenItEnds(t *testing.T) {
	t.Parallel()
	for _, isFinished := range []bool{true, false} {
		r := newRig(t, appQueues+policyList(generalLimit, wideExemption))
		file := strings.Replace(narrowedFile, "'max-length': 100}", "'max-length': 50}", 1)
		r.stopBeforeCommit(file)
		for name, pattern := range map[string]string{"own": "^dead", "billing": "^app.billing"} {
			r.mustDo(meta.PutPolicy{Policy: meta.Policy{VHost: "/", Name: name, Pattern: pattern, Priority: 20, Definition: amqp.Table{"max-length": 7}}})
		}
		if err := r.declare("app.new"); err != nil || r.settings("dead").MaxLength.Set || r.settings("app.new").MaxLength != queue.LimitOf(100) {
			t.Fatalf("during the hold the queues have %+v: %v", r.picture().queues, err)
		}
		want := map[string]int64{"dead": 7, "app.billing": 7, "app.new": 100}
		if isFinished {
			r.mustLoad(file)
			want["app.billing"], want["app.new"] = 1000000, 50 // The file comes later.
		} else {
			r.mustDo(meta.ReleaseHold{VHosts: []string{"/"}})
		}
		for name, length := range want {
			if has := r.settings(name).MaxLength; has != queue.LimitOf(length) {
				t.Errorf("finished: %v: %s has %+v", isFinished, name, has)
			}
		}
	}
}

func TestAVHostThatIsDeletedTakesItsHoldAlong(t *testing.T) {
	t.Parallel()
	r := newRig(t, "")
	r.stopBeforeCommit(boundExchange(600) + ", " + numbered(1))
	r.mustDo(meta.DeleteVHost{Name: "/"})
	if r = r.fork(); len(r.HeldVHosts()) > 0 {
		t.Fatal("it is held")
	}
	r.mustLoad(`'vhosts': [{'name': '/'}], ` + numbered(2))
}

// fill declares queues until there is no room.
func (r *rig) fill() {
	r.bytesMax = 1 << 20
	for i := 0; r.declare(fmt.Sprint("app.", i)) == nil; {
		i++
	}
}

func TestAnImportWhosePoliciesDoNotFitChangesNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t, numbered(10))
	r.fill()
	r.mustDo(meta.DeleteQueue{Group: r.Queues.Lookup(meta.Name{VHost: "/", Name: "app.0"}).Group})
	r.mustRefuse(policyList(forQueues("app", "^app", 9, `'max-length': 1`), fillers(1)), "no memory")
	if err := r.declare("app.0"); err != nil {
		t.Error(err)
	}
}

func TestAFullCatalogDoesNotKeepAnImportFromChangingItsLimits(t *testing.T) {
	t.Parallel()
	for _, safeguard := range []string{"", `, 'overflow': 'reject-publish'`} {
		file := func(limit, priority int) string {
			terms := fmt.Sprint(`'max-length-bytes': 1000000, 'max-length': `, limit, safeguard)
			return policyList(forQueues("a", "^app.1", priority, terms), forQueues("b", "^app.2", priority, terms))
		}
		r := newRig(t, file(100, 0))
		r.fill()
		r.mustLoad(file(110, 1))
		r.stopBeforeCommit(file(120, 2))
		if r.mustLoad(file(120, 2)); r.settings("app.1").MaxLength != queue.LimitOf(120) {
			t.Errorf("the queue has %+v", r.settings("app.1"))
		}
	}
}

// leaveAsFirstRelease applies what the first release sends of narrowedFile and boundExchange, up to a stop.
// The digest in the names is the one that it gives that file.
func (r *rig) leaveAsFirstRelease() {
	const prefix = meta.InterimPrefix + "b6aca98f."
	idle := amqp.Table{"queue-mode": "default"}
	r.Upgrade = meta.Upgrade{Active: version.Second, Target: version.Second}
	plan := &meta.ImportPlan{Policies: "p"}
	for _, part := range (meta.Import{Definitions: r.read(boundExchange(1200)).Definitions}).Split()[:2] {
		part.Admitted, part.Plan = true, plan
		r.mustDo(part)
	}
	r.mustDo(meta.Import{Admitted: true, Plan: plan, Definitions: meta.Definitions{Policies: []meta.Policy{
		{VHost: "/", Name: prefix + "unfinished", Pattern: ".^", ApplyTo: "queues", Definition: idle},
		{VHost: "/", Name: prefix + "queue.app.billing", Pattern: `^app\.billing$`, ApplyTo: "queues", Priority: 11, Definition: idle},
		r.read(narrowedFile).Policies[1],
	}}})
	r.State = r.fork().State
	r.Upgrade = meta.Upgrade{Active: version.Third, Target: version.Third}
	r.look = func() {
		if r.settings("app.billing").MaxLength == queue.LimitOf(100) {
			r.t.Fatal("the queue falls to the general limit")
		}
	}
}

func TestARepeatFinishesAnImportThatTheFirstReleaseLeft(t *testing.T) {
	t.Parallel()
	existing, file := appQueues+policyList(generalLimit, wideExemption), boundExchange(1200)+", "+narrowedFile
	r, undisturbed := newRig(t, existing), newRig(t, existing)
	undisturbed.mustLoad(file)
	r.leaveAsFirstRelease()
	r.mustRefuse(numbered(1), "has not finished")
	if r.mustLoad(`'exchanges': [{'name': 'x', 'type': 'direct'}]`); !r.exchange("x").Unfinished || !r.ImportIsUnfinished("/") {
		t.Fatal("another file has opened the exchange")
	}
	if r.mustLoad(file); !r.picture().equal(undisturbed.picture()) || r.ImportIsUnfinished("/") {
		t.Errorf("the repeat ends with %+v", r.picture())
	}
}

func TestAReleaseClearsAwayWhatTheFirstReleaseLeft(t *testing.T) {
	t.Parallel()
	r := newRig(t, appQueues+policyList(generalLimit, wideExemption))
	r.leaveAsFirstRelease()
	r.mustDo(meta.PutPolicy{Policy: r.read(narrowedFile).Policies[2]})
	if r.mustDo(meta.ReleaseHold{VHosts: []string{"/"}}); r.ImportIsUnfinished("/") || r.settings("app.billing").MaxLength != queue.LimitOf(1000000) {
		t.Errorf("it leaves %+v", r.picture())
	}
}

// The first release has made 499 bindings.
func TestOnlyItsOwnFileOpensAnExchangeThatTheFirstReleaseLeft(t *testing.T) {
	t.Parallel()
	for _, other := range []string{boundExchange(1), boundExchange(499), strings.Replace(boundExchange(1200), "'k7'", "'another'", 1)} {
		r := newRig(t, appQueues+policyList(generalLimit, wideExemption))
		r.leaveAsFirstRelease()
		r.look = func() {}
		for _, p := range r.Definitions(true).Policies { // Interim policies would keep the other file out.
			if imports.IsInterim(p) {
				r.mustDo(meta.DeletePolicy{VHost: "/", Name: p.Name})
			}
		}
		skipped, err := r.run(other, func() error { return nil })
		if x := r.exchange("x"); !x.Closed() {
			t.Fatalf("the exchange is open with %d bindings", r.picture().bindings["x"])
		}
		if err != nil || len(skipped) != 1 || !strings.Contains(skipped[0], "stays closed") {
			t.Errorf("the import says %v, %v", skipped, err)
		}
	}
}

func TestAReleasedImportSetsNoUserLimitOrPermission(t *testing.T) {
	t.Parallel()
	const file = `'users': [{'name': 'ann', 'password_hash': ''}], 'permissions': [{'user': 'ann', 'write': '.*'}], 'queues': [{'name': 'q', 'durable': true}],
		'topic_permissions': [{'user': 'ann', 'exchange': 'amq.topic', 'write': 'a', 'read': 'a'}],
		'parameters': [{'component': 'vhost-limits', 'name': 'limits', 'value': {'max-queues': 5}}]`
	for turn := 2; ; turn++ {
		r, commands := newRig(t, ""), 0
		var released *meta.Access
		_, err := r.run(file, func() error {
			if commands++; commands == turn {
				r.mustDo(meta.ReleaseHold{VHosts: []string{"/"}})
				released = r.Access()
			}
			return nil
		})
		if released == nil {
			if err != nil || len(r.Access().Listed().Limits) != 1 {
				t.Errorf("undisturbed, it ends with %v and %+v", err, r.Access())
			}
			return
		}
		if err == nil || r.Access().Version != released.Version {
			t.Errorf("released before command %d, it ends with %v, and changes %+v to %+v", turn, err, released, r.Access())
		}
	}
}

func TestAnIntegerThatWouldBeRoundedIsNotImported(t *testing.T) {
	t.Parallel()
	r := newRig(t, "")
	queue := func(name, n string) string {
		return `{'name': '` + name + `', 'durable': true, 'arguments': {'n': [` + n + `]}}`
	}
	skipped, err := r.run(`'queues': [`+queue("rounded", "18446744073709551617")+", "+queue("largest", "9223372036854775807")+", "+
		queue("float", "10000000000000000000")+", "+queue("text", "'18446744073709551617'")+"]", func() error { return nil })
	if _, has := r.picture().queues["rounded"]; err != nil || has || len(r.picture().queues) != 3 || len(skipped) != 1 || !strings.Contains(skipped[0], "64-bit") {
		t.Errorf("it says %v, %v, and makes %v", skipped, err, r.picture().queues)
	}
}
