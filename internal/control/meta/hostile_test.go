package meta

import (
	"fmt"
	"runtime/debug"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/base/ident"
)

// Go's stack ends at 1 GB. With a smaller one, a shorter chain shows the same.
func TestAChainOfAutoDeleteExchangesGoesWithoutRecursion(t *testing.T) {
	defer debug.SetMaxStack(debug.SetMaxStack(1 << 20))
	f := newFixture(t, 3)
	before := f.VHosts.ExchangeCount()
	for i := range 5000 {
		f.ok(DeclareExchange{Exchange: Exchange{VHost: "/", Name: fmt.Sprint(i), Type: "fanout", AutoDelete: true}})
		if i > 0 {
			f.ok(Bind{Binding: Binding{VHost: "/", Source: fmt.Sprint(i), Destination: fmt.Sprint(i - 1), ToExchange: true}})
		}
	}
	f.ok(DeleteExchange{VHost: "/", Name: "0"})
	if left := f.VHosts.ExchangeCount() - before; left != 0 {
		t.Errorf("%d are left", left)
	}
}

func policyOf(name, pattern string) PutPolicy {
	return PutPolicy{Policy: Policy{VHost: "/", Name: name, Pattern: pattern, Definition: amqp.Table{"max-length": 1}}}
}

func TestPoliciesCountInTheCatalog(t *testing.T) {
	f := newFixture(t, 3)
	f.refused(policyOf(strings.Repeat("p", 256), ""), Invalid, "255 bytes")
	f.ok(PutVHost{Name: "v"})
	before := f.VHosts.weight
	f.ok(PutVHost{Name: "gone"})
	f.ok(PutPolicy{Policy: Policy{VHost: "gone", Name: "p", Definition: amqp.Table{"max-length": 1}}})
	if f.ok(DeleteVHost{Name: "gone"}); f.VHosts.weight != before {
		t.Errorf("the catalog weighs %v, and weighed %v", f.VHosts.weight, before)
	}
	put := func(name, pattern string) *Error {
		return must(f.Apply(Entry{CatalogBytesMax: 1 << 20, Requests: []Request{{Command: must(EncodeCommand(policyOf(name, pattern)))}}}))[0].Err
	}
	const large = "(?:y?){600}z"
	for i := range 3 {
		if err := put(fmt.Sprint(i), large); err != nil {
			t.Fatal(err)
		}
	}
	if err := put("one more", large); err == nil || !strings.Contains(err.Text, "no memory") {
		t.Error(err)
	}
	if err := put("0", "^small"); err != nil {
		t.Error("a full catalog refused a smaller pattern:", err)
	}
}

func TestBindingsOfADelayedTopicExchangeWeighAsMuchAsAnyOthers(t *testing.T) {
	weightOfBinding := func(x Exchange) int64 {
		f := newFixture(t, 3)
		x.VHost, x.Name, x.InitialMembers = "/", "x", []ident.Node{1}
		f.ok(DeclareExchange{Exchange: x})
		before := f.VHosts.weight.recordBytes
		f.ok(Bind{Binding: Binding{VHost: "/", Source: "x", Destination: "amq.fanout", ToExchange: true, Key: strings.Repeat("a.", 127)}})
		return f.VHosts.weight.recordBytes - before
	}
	delayed := Exchange{Type: routing.Delayed, Args: amqp.Table{routing.DelayedType: "topic"}}
	if got, want := weightOfBinding(delayed), weightOfBinding(Exchange{Type: "topic"}); got != want {
		t.Errorf("the binding weighs %d bytes, want %d", got, want)
	}
}

func TestAnImportStopsAtAPolicyForWhichThereIsNoRoom(t *testing.T) {
	f := newFixture(t, 3)
	f.ok(policyOf("wide", "^(orders|billing)"))
	var policies []Policy
	for i := range 9 {
		policies = append(policies, policyOf(fmt.Sprint(i), "(?:y?){600}z").Policy)
	}
	batch := Import{Definitions: Definitions{Policies: append(policies, policyOf("wide", "^o").Policy)}}
	err := must(f.Apply(Entry{CatalogBytesMax: 1 << 20, Requests: []Request{{Command: must(EncodeCommand(batch))}}}))[0].Err
	if wide := f.VHosts.Policies("/").Get("wide", false); err == nil || !strings.Contains(err.Text, "no memory") || wide.Pattern == "^o" {
		t.Errorf("the answer is %v, and the last policy has the pattern %s", err, wide.Pattern)
	}
}

func TestAnImportThatDoesNotFitIsRefusedByAClusterWithoutAVHost(t *testing.T) {
	f := newFixture(t, 3)
	f.ok(DeleteVHost{Name: "/"})
	batch := Import{Needs: []Need{{VHost: "new", RecordBytes: 2 << 20}, {VHost: "other", RecordBytes: 2 << 20}}}
	if must(f.Apply(Entry{CatalogBytesMax: 1 << 20, Requests: []Request{{Command: must(EncodeCommand(batch))}}}))[0].Err == nil {
		t.Error("it was accepted")
	}
}
