package rabbit

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
)

// smallCatalog is real metadata with room for some dozens of queues.
type smallCatalog struct {
	*meta.State
	t   *testing.T
	now time.Time
}

func newSmallCatalog(t *testing.T) smallCatalog {
	return smallCatalog{meta.Bootstrap(1, meta.Node{ID: 1, Versions: version.Supported}, meta.User{Name: "admin"}), t, time.Time{}}
}

func (c smallCatalog) do(cmd meta.Command) (meta.Result, error) { return c.doWithin(1<<20, cmd) }

func (c smallCatalog) doWithin(bytesMax int64, cmd meta.Command) (meta.Result, error) {
	command, err := meta.EncodeCommand(cmd)
	if err != nil {
		c.t.Fatal(err)
	}
	outcomes, err := c.Apply(meta.Entry{Time: c.now, CatalogBytesMax: bytesMax, Requests: []meta.Request{{Command: command}}})
	if err != nil {
		c.t.Fatal(err)
	}
	if outcomes[0].Err != nil {
		return meta.Result{}, outcomes[0].Err
	}
	return outcomes[0].Result, nil
}

func (c smallCatalog) declare(name string) error {
	_, err := c.do(meta.DeclareQueue{VHost: "/", Name: name, Durable: true, InitialMembers: []ident.Node{1}})
	return err
}

// fill declares queues until there is no room.
func (c smallCatalog) fill() (queues int) {
	for c.declare(fmt.Sprint("app.", queues)) == nil {
		queues++
	}
	return queues
}

func (c smallCatalog) policies() []meta.Policy { return c.Definitions(true).Policies }

// load imports a file, and stops after some commands unless that number is negative.
func (c smallCatalog) load(file string, commands int) error {
	in, d := readFile(c.t, file)
	return in.run(d, func() (*meta.Definitions, error) { return c.Definitions(true), nil }, func(batch meta.Import) (meta.Result, error) {
		if commands--; commands == -1 {
			return meta.Result{}, errStopped
		}
		return c.do(batch)
	})
}

func (c smallCatalog) mustLoad(file string) {
	c.t.Helper()
	if err := c.load(file, -1); err != nil {
		c.t.Fatal(err)
	}
	if _, d := readFile(c.t, file); !slices.EqualFunc(slices.SortedFunc(slices.Values(c.policies()), byRank), d.Policies, isSame) {
		c.t.Fatalf("the import ends with %v", c.policies())
	}
}

func (c smallCatalog) mustRefuse(file, reason string) {
	c.t.Helper()
	before := c.policies()
	err := c.load(file, -1)
	if _, ok := err.(refusal); !ok || !strings.Contains(err.Error(), reason) || !slices.EqualFunc(c.policies(), before, isSame) {
		c.t.Fatalf("the import ends with %v, and %d policies", err, len(c.policies()))
	}
}

func numbered(step int) string {
	return policyList(policyItem("default", "", "queues", step, `'max-length': 100`), policyItem("app", "^app", "queues", 2*step, `'max-length': 500`))
}

func TestAnImportWhoseInterimPoliciesDoNotFitChangesNothing(t *testing.T) {
	c := newSmallCatalog(t)
	c.mustLoad(numbered(10))
	room := c.fill()
	c = newSmallCatalog(t)
	c.mustLoad(numbered(10))
	for i := range room - 1 {
		_ = c.declare(fmt.Sprint("app.", i))
	}
	c.mustRefuse(numbered(1), "KiB more")
	if err := c.declare("one more"); err != nil {
		t.Error(err)
	}
}

func TestAFullCatalogDoesNotKeepAnImportFromPuttingItsLimitsBack(t *testing.T) {
	for _, safeguard := range []string{"", `, 'overflow': 'reject-publish'`} {
		file := func(limit int) string {
			terms := fmt.Sprint(`'max-length-bytes': 1000000, 'max-length': `, limit, safeguard)
			return policyList(policyItem("a", "^app.1", "queues", 0, terms), policyItem("b", "^app.2", "queues", 0, terms))
		}
		c := newSmallCatalog(t)
		c.mustLoad(file(100))
		c.fill()
		c.mustLoad(file(110))
		if err := c.load(file(120), 1); err != errStopped {
			t.Fatal(err)
		}
		c.mustLoad(file(120))
	}
}

func TestAnImportThatCannotSetAnInterimPolicyChangesNothing(t *testing.T) {
	c := newSmallCatalog(t)
	c.mustLoad(numbered(10))
	if err := c.declare("app.\xff"); err != nil {
		t.Fatal(err)
	}
	c.mustRefuse(numbered(1), "cannot be set")
}

func TestAnImportThatStopsWithALimitLiftedLeavesASign(t *testing.T) {
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 0))
		old, file := revision(r)
		c := newSmallCatalog(t)
		for _, name := range []string{"app.orders", "app.billing", "dead"} {
			_ = c.declare(name)
		}
		_ = c.load(old, -1)
		_, d := readFile(t, file)
		before, meant := policiesByName(c.policies()), policiesByName(d.Policies)
		err := c.load(file, r.IntN(4))
		for name, p := range policiesByName(c.policies()) {
			if !isSame(p, before[name]) && !isSame(p, meant[name]) && !c.HasInterims("/") {
				t.Fatalf("seed %d: the import ends with %v, and nothing shows that %v is half set", seed, err, p)
			}
		}
		if err := c.load(file, -1); err != nil || c.HasInterims("/") {
			t.Fatalf("seed %d: the repeat ends with %v and %v", seed, err, c.policies())
		}
	}
}

func TestAMarkerOutranksNothing(t *testing.T) {
	c := newSmallCatalog(t)
	c.mustLoad(numbered(1))
	if _ = c.load(strings.ReplaceAll(numbered(1), "00", "01"), 1); !c.HasInterims("/") || c.IsOutranked("/") {
		t.Errorf("the policies are %v", c.policies())
	}
}

func TestARehearsalIsRefusedByAnUnfinishedImportOfAnotherFile(t *testing.T) {
	existing := sectionsOf(t, "")
	existing[InterimSection], _ = json.Marshal(each(where(halfImported(t).Policies, isInterim), newInterimNote))
	for file, isRefused := range map[string]bool{narrowedFile: false, numbered(1): true} {
		if _, err := Rehearse(existing, sectionsOf(t, file), version.Supported.Newest); (err != nil) != isRefused {
			t.Errorf("the rehearsal of %s ends with %v", file, err)
		}
	}
}

func TestALonePolicyGivesItsQueuesTheirSafeguardBeforeItsLimit(t *testing.T) {
	const existing = `'queues': [{'name': 'orders', 'durable': true, 'arguments': {'x-dead-letter-exchange': '', 'x-dead-letter-routing-key': 'overflow'}}, ` +
		`{'name': 'overflow', 'durable': true, 'arguments': {'x-max-length': 1}}]`
	moments := momentsOf(t, existing, policyList(policyItem("cap", "^o", "queues", 0, `'max-length': 1, 'dead-letter-exchange': 'amq.fanout'`)))
	if i := slices.IndexFunc(moments, func(m moment) bool { return m.ofQueue("orders", "max-length") != nil }); i < 1 || moments[i-1].ofQueue("overflow", "dead-letter-exchange") == nil {
		t.Errorf("batch %d sheds letters into a queue that may still drop them", i)
	}
}

func TestAMarkerKeepsNoOtherFileOut(t *testing.T) {
	c := newSmallCatalog(t)
	c.mustLoad(numbered(1))
	_ = c.load(strings.ReplaceAll(numbered(1), "00", "01"), 1)
	c.now = c.now.Add(30 * time.Second) // Until then it may be under way.
	if err := c.load(numbered(1), -1); err != nil || !c.HasInterims("/") {
		t.Errorf("the import ends with %v and %v", err, c.policies())
	}
}
