package rabbit

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
)

// play imports a file into a catalog, and calls look after each single policy and each batch. The answer to a batch is what look last gave.
func play(t *testing.T, catalog *meta.Definitions, file string, look func(batchEnded bool) (meta.Result, error)) error {
	in, d := readFile(t, file)
	return in.run(d, func() (*meta.Definitions, error) { return new(*catalog), nil }, func(batch meta.Import) (meta.Result, error) {
		replace := func(name policyName, with ...meta.Policy) {
			catalog.Policies = append(where(catalog.Policies, func(p meta.Policy) bool { return nameOfPolicy(p) != name }), with...)
			_, _ = look(false)
		}
		for _, p := range batch.Definitions.Policies {
			if p.Definition[refusedKey] != nil {
				continue
			}
			if isRefused(p) {
				t.Fatalf("%+v would be refused", p)
			}
			replace(nameOfPolicy(p), p)
		}
		for _, p := range batch.Withdrawn {
			replace(policyName{p.VHost, p.Name, p.Operator})
		}
		isNew := func(q *meta.Queue) bool { return !(moment{queues: catalog.Queues}).has(q.Name) }
		catalog.Queues = slices.Concat(catalog.Queues, where(batch.Definitions.Queues, isNew))
		catalog.Bindings = slices.Concat(catalog.Bindings, batch.Definitions.Bindings)
		return look(true)
	})
}

func readFile(t *testing.T, file string) (*importer, meta.Definitions) {
	in := &importer{sections: sectionsOf(t, file), version: version.Supported.Newest, Imported: Imported{Read: map[string]int{}}}
	return in, in.definitions()
}

// randomPolicies gives each key a value from a range of its own, so that old and new ones can be told apart.
func randomPolicies(r *rand.Rand, base int) (items []string) {
	for i := range 4 {
		keys := []string{`'consumer-timeout': 1`}
		for _, key := range []string{`'dead-letter-exchange': 'spill', 'dead-letter-routing-key': '%d'`, `'message-ttl': %d`, `'max-length': %d`, `'alternate-exchange': '%d'`} {
			if r.IntN(2) == 0 {
				keys = append(keys, fmt.Sprintf(key, base+i))
			}
		}
		if pattern := []string{"", "^o", "^orders", "^overflow", "^work", "^(work|overflow)"}[r.IntN(6)]; r.IntN(4) > 0 {
			items = append(items, policyItem(fmt.Sprint("p", i), pattern, "all", r.IntN(3), strings.Join(keys, ", ")))
		}
	}
	return items
}

// termsOf is what a queue's own policy says, without the keys in omit.
func termsOf(r rules, queue string, omit ...string) amqp.Table {
	terms, p := amqp.Table{}, r.of(subject{Queue: declarationOf(&meta.Queue{VHost: "/", Name: queue, Durable: true})})
	for _, key := range []string{"dead-letter-routing-key", "message-ttl", "max-length"} {
		if value := p.Definition[key]; value != nil && !slices.Contains(omit, key) {
			terms[key] = value
		}
	}
	return terms
}

// judge holds a catalog to the rule of interim.go, for an import that makes the queue overflow and binds it.
type judge struct {
	old, final rules
	// settled are the policies at the end of the last batch, which are in force.
	settled rules
	// isAlone says that the file has one policy. It gives every queue the same route, and is set whole.
	isAlone bool
}

func (j *judge) fault(c *meta.Definitions) string {
	now, isRouted := newRules(c.Policies), len(c.Bindings) > 0
	for _, q := range c.Queues {
		has, old, final, isNew := termsOf(now, q.Name), termsOf(j.old, q.Name), termsOf(j.final, q.Name), q.Name == "overflow"
		switch {
		case !isNew && has.Equal(old):
			continue
		case !isNew && !isRouted:
			return q.Name + " is changed before the routes"
		case !termsOf(now, q.Name, "max-length", ttlKey).Equal(termsOf(j.final, q.Name, "max-length", ttlKey)),
			has[ttlKey] != nil && has[ttlKey] != final[ttlKey], has["max-length"] != nil && has["max-length"] != final["max-length"]:
			return fmt.Sprintf("%s has %v, which is neither %v nor %v", q.Name, has, old, final)
		case has[ttlKey] == nil && final[ttlKey] != nil && (isNew || old[ttlKey] != nil):
			return q.Name + " is without its TTL"
		}
		for _, next := range c.Queues {
			safeguard := termsOf(j.final, next.Name, "max-length", ttlKey)
			if !j.isAlone && !isNew && has["max-length"] != nil && len(safeguard) > 0 && !termsOf(j.settled, next.Name, "max-length", ttlKey).Equal(safeguard) {
				return q.Name + " has its limit before the safeguard of " + next.Name
			}
		}
	}
	alternate := func(r rules) any {
		return r.of(subject{Queue: policy.Queue{VHost: "/", Name: "orders"}, isExchange: true}).Definition["alternate-exchange"]
	}
	if has := alternate(now); has != alternate(j.old) && (!isRouted || has != alternate(j.final)) {
		return fmt.Sprint("the exchange has the alternate ", has)
	}
	return ""
}

// Each import is also interrupted after some batch, and repeated.
func TestAQueueIsOnlyEverUnderItsOldPolicyOrItsFinalOne(t *testing.T) {
	const topology = `'queues': [{'name': 'orders', 'durable': true}, {'name': 'work', 'durable': true, 'arguments': {'x-dead-letter-exchange': 'spill'}}],
		'exchanges': [{'name': 'orders', 'type': 'direct'}], `
	errInterrupted := errors.New("interrupted")
	for seed := range uint64(600) {
		r := rand.New(rand.NewPCG(seed, 0))
		_, catalog := readFile(t, topology+policyList(randomPolicies(r, 100)...))
		file := plainOverflow + spillRoute + ", " + policyList(randomPolicies(r, 200)...)
		_, d := readFile(t, file)
		j, batchesLeft := judge{newRules(catalog.Policies), newRules(catalog.Policies, d.Policies), newRules(catalog.Policies), len(d.Policies) == 1}, r.IntN(12)
		look := func(batchEnded bool) (meta.Result, error) {
			if fault := j.fault(&catalog); fault != "" {
				t.Fatalf("seed %d: %s\nfrom %v\nto %v\nat %v", seed, fault, j.old.byName, d.Policies, catalog.Policies)
			}
			if batchEnded {
				if j.settled, batchesLeft = newRules(catalog.Policies), batchesLeft-1; batchesLeft == 0 {
					return meta.Result{}, errInterrupted
				}
			}
			return meta.Result{}, nil
		}
		err := play(t, &catalog, file, look)
		if err == errInterrupted {
			err = play(t, &catalog, file, look)
		}
		if err != nil || !maps.EqualFunc(policiesByName(catalog.Policies), j.final.byName, isSame) {
			t.Fatalf("seed %d: it ends with %v, %v", seed, catalog.Policies, err)
		}
	}
}

func TestAnImportSetsNoLimitWhileASafeguardIsUnconfirmed(t *testing.T) {
	_, catalog := readFile(t, `'queues': [{'name': 'orders', 'durable': true}, {'name': 'hop', 'durable': true, 'arguments': {'x-max-length': 1}}]`)
	file := policyList(policyItem("cap", "^orders", "queues", 0, `'max-length': 1, 'dead-letter-exchange': 'spill'`), policyItem("on", "^hop", "queues", 0, `'dead-letter-exchange': 'far'`))
	for _, answer := range []meta.Result{{Skipped: []string{perhapsMore}}, {Skipped: []string{perhapsMore}}, {}} {
		err, isConfirmed := play(t, &catalog, file, func(bool) (meta.Result, error) { return answer, nil }), answer.Skipped == nil
		if hasLimit := termsOf(newRules(catalog.Policies), "orders")["max-length"] != nil; hasLimit != isConfirmed || (err == nil) != isConfirmed {
			t.Errorf("confirmed: %v, limited: %v, and the answer is %v", isConfirmed, hasLimit, err)
		}
	}
}

func TestAnOperatorsLimitIsLiftedBeforeItsSafeguardGoes(t *testing.T) {
	existing := plainOrders + ", " + operatorsLimit + ", " + capPolicy(`'overflow': 'reject-publish'`)
	_, catalog := readFile(t, existing)
	err := play(t, &catalog, strings.Replace(operatorsLimit, "'max-length': 1", "'max-length': 999", 1)+", "+capPolicy(`'dead-letter-exchange': 'x'`), func(bool) (meta.Result, error) {
		if m := (moment{policies: catalog.Policies}); m.ofQueue("orders", "max-length") == int64(1) && m.ofQueue("orders", "overflow") == nil {
			t.Fatal("the old limit is in force without its overflow")
		}
		return meta.Result{}, nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestANewRetryQueueIsBoundAfterTheRouteOfItsLetters(t *testing.T) {
	file := `'queues': [{'name': 'retry', 'durable': true}, {'name': 'work', 'durable': true}], 'bindings': [
		{'vhost': '/', 'source': 'spill', 'destination': 'retry', 'destination_type': 'queue'}, {'source': 'far', 'destination': 'work', 'destination_type': 'queue'}], `
	if made := importOrder(t, "", file+policyList(retryPolicy("p", "^retry", 0, "0"), feedsOverflow)); slices.Index(made, "spill>retry") < slices.Index(made, "far>work") {
		t.Errorf("the order is %v", made)
	}
}
