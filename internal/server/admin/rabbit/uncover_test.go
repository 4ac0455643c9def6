package rabbit

import (
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
)

const refusedKey = "federation-upstream"

var (
	appQueues     = `'queues': [{'name': 'app.orders', 'durable': true}, {'name': 'app.billing', 'durable': true}, {'name': 'dead', 'durable': true}], `
	generalLimit  = policyItem("default", "^app", "queues", 0, `'max-length': 100`)
	wideExemption = policyItem("important", "^app.(orders|billing)", "queues", 10, `'dead-letter-exchange': 'dlx'`)
	narrowedFile  = policyList(generalLimit, policyItem("important", "^app.orders", "queues", 10, `'dead-letter-exchange': 'dlx'`),
		policyItem("billing", "^app.billing", "queues", 5, `'max-length': 1000000`))
	errStopped = errors.New("stopped")
)

// keepExempt is a look for play. It fails if app.billing is under the general limit.
func keepExempt(t *testing.T, catalog *meta.Definitions) func(bool) (meta.Result, error) {
	return func(bool) (meta.Result, error) {
		if termsOf(newRules(catalog.Policies), "app.billing")["max-length"] == int64(100) {
			t.Fatalf("the queue falls to the general limit under %v", catalog.Policies)
		}
		return meta.Result{}, nil
	}
}

func TestAQueueDoesNotFallToAGeneralLimitThatTheClusterHas(t *testing.T) {
	old := policyList(generalLimit, wideExemption)
	for name, scene := range map[string]struct{ old, file string }{
		"a narrowed policy": {old, narrowedFile},
		"a backup":          {old, `'product_name': 'Drover', 'rabbit_version': '4.0.0', ` + appQueues + narrowedFile},
		"renumbered priorities": {
			policyList(strings.Replace(generalLimit, ": 0,", ": 5,", 1), wideExemption),
			policyList(strings.Replace(generalLimit, ": 0,", ": 1,", 1), strings.Replace(wideExemption, ": 10,", ": 2,", 1)),
		},
		"a new dead-letter queue": {
			policyList(generalLimit, policyItem("important", "^(app.billing|dead)$", "queues", 10, `'max-length': 500000`)),
			`'queues': [{'name': 'dead2', 'durable': true}], ` + policyList(generalLimit, policyItem("important", "^dead", "queues", 10, `'max-length': 500000`),
				policyItem("billing", "^app.billing", "queues", 20, `'dead-letter-exchange': '', 'dead-letter-routing-key': 'dead2'`)),
		},
		"its new policy is refused":   {old, strings.Replace(narrowedFile, "'max-length': 1000000", "'"+refusedKey+"': 'x'", 1)},
		"its new policy is malformed": {old, strings.Replace(narrowedFile, "'priority': 5", "'priority': '5'", 1)},
	} {
		t.Run(name, func(t *testing.T) {
			_, catalog := readFile(t, appQueues+scene.old)
			if err := play(t, &catalog, scene.file, keepExempt(t, &catalog)); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestALimitIsRaisedBeforeLettersAreShedIntoItsQueue(t *testing.T) {
	existing := appQueues + policyList(policyItem("dead", "^dead", "queues", 0, `'max-length': 100`))
	limit := policyItem("cap", "^app", "queues", 9, `'max-length': 1, 'dead-letter-exchange': '', 'dead-letter-routing-key': 'dead'`)
	moments := momentsOf(t, existing, policyList(limit, fillers(5), policyItem("dead", "^dead", "queues", 0, `'max-length': 1000000`)))
	if i := slices.IndexFunc(moments, func(m moment) bool { return m.ofQueue("app.orders", "max-length") != nil }); moments[i-1].ofQueue("dead", "max-length") == int64(100) {
		t.Errorf("batch %d sheds letters into the old limit", i)
	}
	refused := policyList(limit, policyItem("dead", "^dead", "queues", 0, `'max-length': 1000000, '`+refusedKey+`': 'x'`))
	skipped, err := Rehearse(sectionsOf(t, existing), sectionsOf(t, refused), version.Supported.Newest)
	if err != nil || !slices.ContainsFunc(skipped, func(s string) bool { return strings.HasPrefix(s, "policy 'cap'") }) {
		t.Errorf("where the higher limit is refused, an import skips %q, %v", skipped, err)
	}
}

// halfImported has narrowed the exemption, and has not yet set the policy of app.billing.
func halfImported(t *testing.T) *meta.Definitions {
	in, d := readFile(t, narrowedFile)
	_, half := readFile(t, appQueues+policyList(generalLimit, wideExemption))
	_ = in.run(d, func() (*meta.Definitions, error) { return new(half), nil }, func(batch meta.Import) (meta.Result, error) {
		half.Policies = where(batch.Definitions.Policies, func(p meta.Policy) bool { return p.Name != "billing" })
		return meta.Result{}, errStopped
	})
	return &half
}

func TestAnotherFileDoesNotWithdrawTheInterimPoliciesOfAnImportThatStopped(t *testing.T) {
	catalog := halfImported(t)
	err := play(t, catalog, policyList(policyItem("other", "^other", "queues", 0, `'max-length': 7`)), keepExempt(t, catalog))
	if err == nil || !strings.Contains(err.Error(), "has not finished") {
		t.Errorf("the other import ends with %v", err)
	}
	if err := play(t, catalog, narrowedFile, keepExempt(t, catalog)); err != nil || slices.ContainsFunc(catalog.Policies, isInterim) {
		t.Errorf("the repeat ends with %v and %v", err, catalog.Policies)
	}
}

func TestABackupFromTheMiddleOfAnImportSetsNoWrongLimit(t *testing.T) {
	half, file := halfImported(t), sectionsOf(t, strings.TrimSuffix(appQueues, ", "))
	file["policies"], _ = json.Marshal(policiesIn(withoutInterims(half), false))
	file[InterimSection], _ = json.Marshal(each(where(half.Policies, isInterim), newInterimNote))
	skipped, err := Rehearse(sectionsOf(t, ""), file, version.Supported.Newest)
	if all := strings.Join(skipped, "\n"); err != nil || !strings.Contains(all, "policy 'default'") || !strings.Contains(all, "middle of an import") {
		t.Errorf("its import skips %q, %v", skipped, err)
	}
}

// revision returns the policies of a cluster, and a file in which each is absent, the same, narrowed or widened, renumbered, redefined or refused.
func revision(r *rand.Rand) (old, file string) {
	pattern := func() string {
		return []string{"", "^app", "^app.orders", "^app.billing", "^dead", "^(app.billing|dead)"}[r.IntN(6)]
	}
	terms := func(value int) string {
		limit, route := fmt.Sprint(`'max-length': `, value), fmt.Sprintf(`'dead-letter-exchange': '', 'dead-letter-routing-key': '%d'`, value)
		return []string{`'consumer-timeout': 1`, limit, limit, route, limit + ", " + route}[r.IntN(5)]
	}
	var before, after []string
	for i := range 5 {
		name, matches, priority, definition := fmt.Sprint("p", i), pattern(), r.IntN(4), terms(100+i)
		if r.IntN(4) > 0 {
			before = append(before, policyItem(name, matches, "queues", priority, definition))
		}
		if r.IntN(3) == 0 {
			matches = pattern()
		}
		if r.IntN(3) == 0 {
			priority = r.IntN(4)
		}
		if r.IntN(3) == 0 {
			definition = terms(200 + i)
		}
		if r.IntN(8) == 0 {
			definition += ", '" + refusedKey + "': 'x'"
		}
		if r.IntN(5) > 0 {
			after = append(after, policyItem(name, matches, "queues", priority, definition))
		}
	}
	return policyList(before...), policyList(after...)
}

// Each file is imported by one or two clients at once, which may be interrupted, and then once more.
func TestAQueueHasNoLimitAndLosesNoRouteUnlessTheFileMeansIt(t *testing.T) {
	const limit, route = "max-length", "dead-letter-routing-key"
	for seed := range uint64(1000) {
		r := rand.New(rand.NewPCG(seed, 0))
		policies, file := revision(r)
		_, catalog := readFile(t, appQueues+policies)
		_, d := readFile(t, file)
		old, meant, settled := newRules(catalog.Policies), newRules(catalog.Policies, d.Policies), newRules(catalog.Policies)
		isWhole := len(d.Policies) > 1 && !slices.ContainsFunc(d.Policies, isRefused)
		check := func(batchEnded bool) {
			now := newRules(catalog.Policies)
			fail := func(queue, fault string) {
				t.Fatalf("seed %d: %s %s\nfrom %v\nto %v\nat %v", seed, queue, fault, old.byName, d.Policies, catalog.Policies)
			}
			for _, q := range catalog.Queues {
				has, had, final := termsOf(now, q.Name), termsOf(old, q.Name), termsOf(meant, q.Name)
				if has[limit] != nil && !has.Equal(had) && !has.Equal(final) {
					fail(q.Name, "has a wrong limit")
				}
				if had[route] != nil && has[route] != had[route] && has[route] != final[route] {
					fail(q.Name, "has lost its route")
				}
				for _, next := range catalog.Queues {
					inForce := termsOf(settled, next.Name)[limit]
					if isWhole && next != q && has[limit] != nil && has[limit] != had[limit] && inForce != nil && inForce != termsOf(meant, next.Name)[limit] {
						fail(q.Name, "has its limit while "+next.Name+" has its old one")
					}
				}
			}
			if batchEnded {
				settled = now
			}
		}
		var clients []func() (bool, bool)
		for range 1 + r.IntN(2) {
			next, stop := iter.Pull(func(yield func(bool) bool) {
				_ = play(t, &catalog, file, func(batchEnded bool) (meta.Result, error) {
					if check(batchEnded); batchEnded && (!yield(true) || r.IntN(4) == 0) {
						return meta.Result{}, errStopped
					}
					return meta.Result{}, nil
				})
			})
			defer stop()
			clients = append(clients, next)
		}
		for len(clients) > 0 {
			i := r.IntN(len(clients))
			if _, runs := clients[i](); !runs {
				clients = slices.Delete(clients, i, i+1)
			}
		}
		err := play(t, &catalog, file, func(batchEnded bool) (meta.Result, error) { check(batchEnded); return meta.Result{}, nil })
		if err != nil || slices.ContainsFunc(catalog.Policies, isInterim) {
			t.Fatalf("seed %d: it ends with %v, %v", seed, catalog.Policies, err)
		}
		for _, q := range catalog.Queues {
			if isWhole && !termsOf(newRules(catalog.Policies), q.Name).Equal(termsOf(meant, q.Name)) {
				t.Fatalf("seed %d: it ends with %v", seed, catalog.Policies)
			}
		}
	}
}

func TestARestoreLetsNoPublisherInBeforeItsBindingsExist(t *testing.T) {
	var queues, exchanges, bindings []string
	for i := range 900 {
		queues = append(queues, fmt.Sprintf(`{'name': 'q%d', 'durable': true}`, i))
		bindings = append(bindings, fmt.Sprintf(`{'source': 'x%d', 'destination': 'q%d', 'destination_type': 'queue'}`, i%3, i))
	}
	for i := range 3 {
		exchanges = append(exchanges, fmt.Sprintf(`{'name': 'x%d', 'type': 'fanout'}`, i))
	}
	bindings = append(bindings, `{'source': 'x0', 'destination': 'x2', 'destination_type': 'exchange'}`)
	in, d := readFile(t, fmt.Sprintf(`'queues': [%s], 'exchanges': [%s], 'bindings': [%s], 'permissions': [{'user': 'ann', 'write': '.*'}], 'topic_permissions': [{'user': 'ann', 'exchange': 'x0'}]`,
		strings.Join(queues, ", "), strings.Join(exchanges, ", "), strings.Join(bindings, ", ")))
	var made meta.Definitions
	err := in.run(d, nil, func(batch meta.Import) (meta.Result, error) {
		b := batch.Definitions
		made.Exchanges, made.Bindings = append(made.Exchanges, b.Exchanges...), append(made.Bindings, b.Bindings...)
		made.Permissions, made.TopicPermissions = append(made.Permissions, b.Permissions...), append(made.TopicPermissions, b.TopicPermissions...)
		for _, x := range made.Exchanges {
			isIts := func(b meta.Binding) bool { return b.Source == x.Name }
			if len(where(made.Bindings, isIts)) < len(where(d.Bindings, isIts)) {
				t.Fatalf("%s exists without its bindings", x.Name)
			}
		}
		if len(made.Permissions) > 0 && (len(made.Bindings) < len(d.Bindings) || len(made.TopicPermissions) == 0) {
			t.Fatal("the permission comes too soon")
		}
		return meta.Result{}, nil
	})
	if err != nil || len(made.Permissions) != 1 || len(made.Exchanges) != 3 {
		t.Fatal(err, made.Permissions, made.Exchanges)
	}
}
