package meta

import (
	"fmt"
	"runtime/debug"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
)

// Go's stack ends at 1 GB. With a smaller one, a shorter chain shows the same.
func TestAChainOfAutoDeleteExchangesGoesWithoutRecursion(t *testing.T) {
	defer debug.SetMaxStack(debug.SetMaxStack(1 << 20))
	f := newFixture(t, 3)
	before := f.ExchangeCount()
	for i := range 5000 {
		f.ok(DeclareExchange{Exchange{VHost: "/", Name: fmt.Sprint(i), Type: "fanout", AutoDelete: true}})
		if i > 0 {
			f.ok(Bind{Binding{VHost: "/", Source: fmt.Sprint(i), Destination: fmt.Sprint(i - 1), ToExchange: true}})
		}
	}
	f.ok(DeleteExchange{VHost: "/", Name: "0"})
	if left := f.ExchangeCount() - before; left != 0 {
		t.Errorf("%d are left", left)
	}
}

func policyOf(name, pattern string) PutPolicy {
	return PutPolicy{Policy: Policy{VHost: "/", Name: name, Pattern: pattern, Definition: amqp.Table{"max-length": 1}}}
}

func TestMatchingIsBoundedWhenThePolicyComesFirst(t *testing.T) {
	f := newFixture(t, 3)
	f.ok(policyOf("costly", "(?:y?){600}z"))
	exchange := func(i int) Command {
		return DeclareExchange{Exchange{VHost: "/", Name: fmt.Sprintf("%0255d", i), Type: "direct", Args: amqp.Table{"alternate-exchange": "x"}}}
	}
	const room = 433
	for i := range room {
		f.ok(exchange(i))
	}
	f.refused(exchange(room), Precondition, "too costly")
	f.refused(DeclareQueue{VHost: "/", Name: strings.Repeat("q", 255), Durable: true}, Precondition, "too costly")
	f.ok(DeletePolicy{VHost: "/", Name: "costly"})
	f.ok(exchange(room))
}

func TestPoliciesTakeBoundedMemory(t *testing.T) {
	f := newFixture(t, 3)
	f.refused(policyOf(strings.Repeat("p", 256), ""), Invalid, "255 bytes")
	long, v := "["+strings.Repeat("a", 7000)+"]", f.vhosts["/"]
	for i := range 150 {
		v.policies = with(v.policies, policyOf(fmt.Sprint(i), long).Policy, comparePolicies)
	}
	f.refused(policyOf("p", long), Invalid, "more than 1 MiB")
}
