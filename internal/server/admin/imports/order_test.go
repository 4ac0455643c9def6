package imports_test

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
)

const (
	plainOrders   = `'queues': [{'name': 'orders', 'durable': true}], `
	plainOverflow = `'queues': [{'name': 'overflow', 'durable': true}], `
	appQueues     = `'queues': [{'name': 'app.orders', 'durable': true}, {'name': 'app.billing', 'durable': true}, {'name': 'dead', 'durable': true}], `
	spillRoute    = `'exchanges': [{'name': 'in', 'type': 'fanout'}, {'name': 'spill', 'type': 'fanout'}, {'name': 'hop', 'type': 'fanout'}],
		'bindings': [{'source': 'in', 'destination': 'overflow', 'destination_type': 'queue'}, {'source': 'spill', 'destination': 'hop', 'destination_type': 'exchange'}, {'source': 'hop', 'destination': 'overflow', 'destination_type': 'queue'}], `
	// The new queue sheds what it is given, and only its policy says where to.
	newLetterQueue = `'queues': [{'name': 'overflow', 'durable': true, 'arguments': {'x-message-ttl': 0}}], ` + spillRoute
	operatorsLimit = `'parameters': [{'component': 'operator_policy', 'name': 'limit', 'value': {'pattern': '^orders', 'priority': 9, 'definition': {'max-length': 1}}}], `
	// routeEnds lets the routes of the scenes reach a queue, without which an import sets no limit.
	routeEnds = `'queues': [{'name': 'end', 'durable': true}], 'exchanges': [{'name': 'far', 'type': 'fanout'}],
		'bindings': [{'source': 'far', 'destination': 'end', 'destination_type': 'queue'}, {'source': 'amq.fanout', 'destination': 'end', 'destination_type': 'queue'}]`
	refusedKey = "federation-upstream"
)

func forQueues(name, pattern string, priority int, definition string) string {
	return policyItem(name, pattern, "queues", priority, definition)
}

var (
	generalLimit  = forQueues("default", "^app", 0, `'max-length': 100`)
	wideExemption = forQueues("important", "^app.(orders|billing)", 10, `'dead-letter-exchange': 'dlx'`)
	narrowedFile  = policyList(generalLimit, forQueues("important", "^app.orders", 10, `'dead-letter-exchange': 'dlx'`), forQueues("billing", "^app.billing", 5, `'max-length': 1000000`))
)

// Each of these once dropped or stranded messages: see journal/bugs/import-*.md.
func TestNoMomentOfAnImportDropsWhatBothEndsKeep(t *testing.T) {
	t.Parallel()
	const ordersAndHop = `'queues': [{'name': 'orders', 'durable': true}, {'name': 'hop', 'durable': true, 'arguments': {'x-max-length': 1}}], 'exchanges': [{'name': 'spill', 'type': 'direct'}],
		'bindings': [{'source': 'spill', 'destination': 'hop', 'destination_type': 'queue'}]`
	const none = `'policies': []`
	limit := forQueues("cap", "^orders", 9, `'max-length': 1, 'dead-letter-exchange': 'spill'`)
	alternate := func(applyTo, more string) string {
		return policyItem("rest", "^spill", applyTo, 1, `'alternate-exchange': 'spare'`+more)
	}
	retry := func(name, pattern string, priority, ttl int) string {
		return forQueues(name, pattern, priority, fmt.Sprint(`'dead-letter-exchange': 'far', 'message-ttl': `, ttl))
	}
	oldRetry, newRoute := plainOverflow+policyList(retry("p", "^overflow", 0, 500)), plainOverflow+spillRoute
	spills := forQueues("cap", "^orders", 0, `'dead-letter-exchange': 'spill'`)
	oldRoute := plainOrders + policyList(forQueues("p", "^orders", 0, `'dead-letter-exchange': 'old'`))
	capped := func(length int) string {
		return policyList(forQueues("cap", "^orders", 1, fmt.Sprint(`'overflow': 'reject-publish', 'max-length': `, length)), policyItem("rest", "", "all", 0, `'alternate-exchange': 'spare'`))
	}
	for name, scene := range map[string][2]string{
		"a limit and its new route":       {plainOrders + none, newRoute + policyList(limit)},
		"a route by the default exchange": {plainOrders + none, newRoute + policyList(forQueues("cap", "^orders", 0, `'max-length': 1, 'dead-letter-exchange': '', 'dead-letter-routing-key': 'overflow'`))},
		"a route that an argument names":  {`'queues': [{'name': 'orders', 'durable': true, 'arguments': {'x-dead-letter-exchange': 'spill'}}]`, newRoute + policyList(forQueues("cap", "^orders", 0, `'max-length': 1`))},

		"an alternate for all":         {ordersAndHop, policyList(limit, fillers(5), alternate("all", ""))},
		"an alternate with a limit":    {ordersAndHop, policyList(limit, alternate("all", ", 'max-length': 7"))},
		"one policy for both":          {ordersAndHop, policyList(policyItem("p", "", "all", 0, `'max-length': 1, 'alternate-exchange': 'spare'`))},
		"the policy of the next queue": {ordersAndHop, policyList(limit, fillers(5), forQueues("on", "^hop", 1, `'dead-letter-exchange': 'far'`))},
		"an operator's new limit":      {ordersAndHop, operatorsLimit + policyList(fillers(5), forQueues("save", "^orders", 1, `'dead-letter-exchange': 'spill'`))},
		"a lone policy of two queues":  {ordersAndHop, policyList(forQueues("cap", "", 0, `'max-length': 1, 'dead-letter-exchange': 'amq.fanout'`))},
		"a lower policy in between": {ordersAndHop, policyList(policyItem("low", "", "exchanges", 0, `'alternate-exchange': 'wrong'`), alternate("all", ""), fillers(5),
			forQueues("limit", "^orders", 2, `'max-length': 1`), forQueues("letters", "", 1, `'dead-letter-exchange': 'wrong'`))},
		"an operator's limit outlasts an overflow": {
			plainOrders + operatorsLimit + policyList(forQueues("cap", "^orders", 0, `'overflow': 'reject-publish'`)),
			strings.Replace(operatorsLimit, "'max-length': 1", "'max-length': 999", 1) + policyList(strings.Replace(spills, "spill", "far", 1)),
		},
		"a limit that is raised":  {plainOrders + capped(10), capped(20)},
		"a limit that is lowered": {plainOrders + capped(20), capped(10)},
		"the same limit":          {plainOrders + capped(10), capped(10)},
		"letters for a queue whose limit is raised": {
			appQueues + policyList(forQueues("dead", "^dead", 0, `'max-length': 100`)),
			policyList(forQueues("cap", "^app", 9, `'max-length': 1, 'dead-letter-exchange': '', 'dead-letter-routing-key': 'dead'`), fillers(5), forQueues("dead", "^dead", 0, `'max-length': 1000000`)),
		},
		"letters that turn to a queue whose limit is raised": {
			appQueues + policyList(forQueues("dead", "^dead", 0, `'max-length': 100`), forQueues("cap", "^app", 0, `'max-length': 1, 'dead-letter-exchange': 'old'`)),
			policyList(forQueues("cap", "^app", 0, `'max-length': 1, 'dead-letter-exchange': '', 'dead-letter-routing-key': 'dead'`), forQueues("dead", "^dead", 0, `'max-length': 1000000`)),
		},

		"a changed TTL":                     {oldRetry, newRoute + policyList(retry("p", "^overflow", 0, 600))},
		"a TTL from another policy":         {oldRetry, newRoute + policyList(retry("q", "^overflow", 1, 500))},
		"a new retry queue":                 {none, newRoute + policyList(retry("p", "^overflow", 0, 500))},
		"one beside an old one":             {plainOrders + policyList(retry("p", "^orders", 0, 500)), newRoute + policyList(retry("p", "^o", 0, 600))},
		"one beside a queue that has none":  {plainOrders + none, newRoute + policyList(retry("p", "^o", 0, 0))},
		"a policy in passing":               {plainOrders + policyList(retry("p", "^orders", 0, 500)), newRoute + policyList(forQueues("wide", "^o", 1, `'dead-letter-exchange': 'far'`), retry("q", "^orders", 2, 500))},
		"a new letter queue and its policy": {plainOrders + policyList(spills), newLetterQueue + policyList(forQueues("on", "^overflow", 0, `'dead-letter-exchange': 'far', 'max-length': 9`))},
		"a policy that is widened for it":   {plainOrders + policyList(spills), newLetterQueue + policyList(forQueues("cap", "^o", 0, `'dead-letter-exchange': 'spill'`))},
		"letters that are redirected":       {oldRoute, newLetterQueue + policyList(forQueues("p", "^o", 0, `'dead-letter-exchange': 'spill'`))},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := judge(t, scene[0], scene[1], routeEnds)
			if has := r.Definitions(true).Policies; !containsAll(has, r.read(scene[1]).Policies) {
				t.Errorf("the policies are %v", has)
			}
		})
	}
}

func containsAll(policies, wanted []meta.Policy) bool {
	has := map[string]bool{}
	for _, p := range policies {
		has[fmt.Sprint(p)] = true
	}
	return !slices.ContainsFunc(wanted, func(p meta.Policy) bool { return !has[fmt.Sprint(p)] })
}

func TestAQueueDoesNotFallToAGeneralLimitThatTheClusterHas(t *testing.T) {
	t.Parallel()
	old := policyList(generalLimit, wideExemption)
	for name, scene := range map[string]struct{ old, file string }{
		"a narrowed policy": {old, narrowedFile},
		"a backup":          {old, `'product_name': 'Drover', 'rabbit_version': '4.0.0', ` + appQueues + narrowedFile},
		"renumbered priorities": {
			policyList(strings.Replace(generalLimit, ": 0,", ": 5,", 1), wideExemption),
			policyList(strings.Replace(generalLimit, ": 0,", ": 1,", 1), fillers(1), strings.Replace(wideExemption, ": 10,", ": 2,", 1)),
		},
		"a new dead-letter queue": {
			policyList(generalLimit, forQueues("important", "^(app.billing|dead)$", 10, `'max-length': 500000`)),
			`'queues': [{'name': 'dead2', 'durable': true}], ` + policyList(generalLimit, forQueues("important", "^dead", 10, `'max-length': 500000`),
				forQueues("billing", "^app.billing", 20, `'dead-letter-exchange': '', 'dead-letter-routing-key': 'dead2'`)),
		},
		"its new policy is refused":   {old, strings.Replace(narrowedFile, "'max-length': 1000000", "'"+refusedKey+"': 'x'", 1)},
		"its new policy is malformed": {old, strings.Replace(narrowedFile, "'priority': 5", "'priority': '5'", 1)},
	} {
		t.Run(name, func(t *testing.T) {
			if judge(t, appQueues+scene.old, scene.file).settings("app.billing").MaxLength == queue.LimitOf(100) {
				t.Error("the queue ends under the general limit")
			}
		})
	}
}

func TestAQueueWhoseNameIsNotUTF8KeepsItsExemption(t *testing.T) {
	t.Parallel()
	r, file := newRig(t, numbered(10)), numbered(1)
	if err := r.declare("app.\xff"); err != nil {
		t.Fatal(err)
	}
	r.watch(file)
	if r.mustLoad(file); r.settings("app.\xff").MaxLength != queue.LimitOf(500) {
		t.Errorf("it has %+v", r.settings("app.\xff"))
	}
}

func TestARestoreLetsNoPublisherInBeforeItsBindingsExist(t *testing.T) {
	t.Parallel()
	var queues, bindings []string
	bindings = append(bindings, `{'source': 'amq.fanout', 'destination': 'x0', 'destination_type': 'exchange'}`, `{'source': 'x0', 'destination': 'x2', 'destination_type': 'exchange'}`)
	for i := range 900 {
		queues = append(queues, fmt.Sprintf(`{'name': 'q%d', 'durable': true}`, i))
		for _, source := range []int{0, 1 + i%2} {
			bindings = append(bindings, fmt.Sprintf(`{'source': 'x%d', 'destination': 'q%d', 'destination_type': 'queue'}`, source, i))
		}
	}
	file := fmt.Sprintf(`'queues': [%s], 'bindings': [%s], 'exchanges': [{'name': 'x0', 'type': 'fanout'}, {'name': 'x1', 'type': 'fanout'}, {'name': 'x2', 'type': 'fanout'}],
		'users': [{'name': 'ann', 'password_hash': ''}], 'permissions': [{'user': 'ann', 'write': '.*'}], 'topic_permissions': [{'user': 'ann', 'exchange': 'x0'}]`,
		strings.Join(queues, ", "), strings.Join(bindings, ", "))
	if p := judge(t, "", file).picture(); p.permissions != 2 || p.bindings["x0"] != 901 {
		t.Errorf("there are %d permissions and these bindings: %v", p.permissions, p.bindings)
	}
	r := newRig(t, "")
	r.look = func() {
		if p := r.picture(); p.bindings["amq.fanout"] > 0 && (p.exchanges["x0"].Unfinished || p.exchanges["x2"].Unfinished) {
			t.Fatal("the publishers of an old exchange reach one that is partly bound, and would get nacks")
		}
	}
	r.mustLoad(file)
}

// revision returns the policies of a cluster, and a file in which each is absent, the same, narrowed or widened, renumbered, redefined or refused.
func revision(r *rand.Rand) (old, file string) {
	pattern := func() string {
		return []string{"", "^app", "^app.orders", "^app.billing", "^dead", "^(app.billing|dead)", "^(overflow|spill|amq.direct)"}[r.IntN(7)]
	}
	terms := func(value int) string {
		keys := []string{`'consumer-timeout': 1`}
		for _, key := range []string{`'max-length': %d`, `'message-ttl': %d`, `'dead-letter-exchange': 'far', 'dead-letter-routing-key': '%d'`, `'alternate-exchange': '%d'`} {
			if r.IntN(2) == 0 {
				keys = append(keys, fmt.Sprintf(key, value))
			}
		}
		if r.IntN(4) == 0 {
			keys = append(keys, `'overflow': 'reject-publish'`)
		}
		return strings.Join(keys, ", ")
	}
	var before, after []string
	for i := range 5 {
		name, matches, priority, definition := fmt.Sprint("p", i), pattern(), r.IntN(4), terms(100+i)
		if r.IntN(4) > 0 {
			before = append(before, policyItem(name, matches, "all", priority, definition))
		}
		if r.IntN(3) == 0 {
			matches = pattern()
		}
		if r.IntN(3) == 0 {
			priority = r.IntN(4)
		}
		if r.IntN(3) == 0 {
			definition = terms(50 + 100*r.IntN(2) + i)
		}
		if r.IntN(8) == 0 {
			definition += ", '" + refusedKey + "': 'x'"
		}
		if r.IntN(5) > 0 {
			after = append(after, policyItem(name, matches, "all", priority, definition))
		}
	}
	return policyList(before...), policyList(after...)
}

// meant is what a queue's settings would be if every policy of a file could be set.
func (r *rig) meant(file, name string) queue.Settings {
	policies := r.VHosts.Policies("/")
	for _, p := range r.read(file).Policies {
		delete(p.Definition, refusedKey)
		compiled, err := p.Compile()
		if err != nil {
			r.t.Fatal(err)
		}
		policies = policies.With(compiled)
	}
	q := policy.Queue{VHost: "/", Name: name, Durable: true}
	m, _ := policies.MatchQueue(q)
	return policies.Resolve(q, m).Settings
}

// Each file is imported by up to three clients at once, which may be interrupted, and then once more.
func TestAQueueHasNoLimitAndLosesNoRouteUnlessTheFileMeansIt(t *testing.T) {
	t.Parallel()
	for seed := range uint64(1600) {
		random := rand.New(rand.NewPCG(seed, 0))
		policies, file := revision(random)
		isWhole := !strings.Contains(file, refusedKey)
		if isWhole && seed%2 == 0 {
			file = plainOverflow + spillRoute + file
		}
		r := newRig(t, routeEnds, appQueues+policies)
		start := r.fork()
		r.rand = random
		final := r.watch(file)
		var clients []func() (bool, bool)
		for range 1 + random.IntN(3) {
			next, stop := iter.Pull(func(yield func(bool) bool) {
				_, err := r.run(file, func() error {
					if r.queueIsDown = random.IntN(2) == 0; !yield(true) || random.IntN(8) == 0 {
						return errStopped
					}
					return nil
				})
				if err != nil && !strings.Contains(err.Error(), ": stopped") {
					t.Errorf("seed %d: %v", seed, err)
				}
			})
			defer stop()
			clients = append(clients, next)
		}
		for len(clients) > 0 {
			i := random.IntN(len(clients))
			if _, runs := clients[i](); !runs {
				clients = slices.Delete(clients, i, i+1)
			}
		}
		r.queueIsDown = false
		if r.mustLoad(file); !r.picture().equal(final) || r.ImportIsUnfinished("/") {
			t.Fatalf("seed %d: it ends with %+v", seed, r.picture())
		}
		for name, had := range start.picture().queues {
			has, meant := final.queues[name], start.meant(file, name)
			isWrongLimit := (has.MaxLength.Set || has.MessageTTLMillis.Set) && has != had && has != meant
			if isWhole && has != meant || isWrongLimit || had.DeadLetter && routeOf(has) != routeOf(had) && routeOf(has) != routeOf(meant) {
				t.Fatalf("seed %d: %s had %+v, was meant to have %+v, and has %+v", seed, name, had, meant, has)
			}
		}
	}
}
