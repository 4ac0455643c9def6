package meta

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/ident"
)

// The memo belongs to the process, so a test that runs beside this one may push a table out of it now and then.
func TestQueuesWithEqualArgumentsShareThem(t *testing.T) {
	const count = 200
	f := newFixture(t, 3)
	argsOf := func(i int) amqp.Table { return amqp.Table{"x-message-ttl": int64(1 + i/(count/2))} }
	for i := range count {
		f.ok(DeclareQueue{VHost: "/", Name: fmt.Sprint(i), Durable: true, Args: argsOf(i), InitialMembers: []ident.Node{1, 2, 3}})
	}
	var sent []*Queue
	if err := Decode(Encode(f.Queues.Records()), &sent); err != nil {
		t.Fatal(err)
	}
	for where, records := range map[string][]*Queue{"declared": f.Queues.Records(), "restored": must(Restore(f.Snapshot())).Queues.Records(), "sent": sent} {
		tables := map[uintptr]bool{}
		for i, q := range records[1:] {
			if tables[identity(q.Args)] = true; !reflect.DeepEqual(q.Args, argsOf(i)) || q.Settings.MessageTTLMillis.N != argsOf(i)["x-message-ttl"] {
				t.Fatalf("%s: queue %d has %v and %+v", where, i, q.Args, q.Settings)
			}
		}
		if len(tables) > count/10 {
			t.Errorf("%s: %d queues with two sets of arguments have %d tables", where, count, len(tables))
		}
	}
}
