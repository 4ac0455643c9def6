package meta

import (
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
)

func TestWhatAFullDiskWouldRefuseIsRefusedBeforeItIsLogged(t *testing.T) {
	f, full := newFixture(t, 3), FullDisk{Node: 1, CatalogBytesMax: 1}
	bind := func(key string) Command {
		return Bind{Binding: Binding{VHost: "/", Source: "amq.direct", Destination: "q", Key: key}}
	}
	put := func(name, pattern string, length int64) Command {
		return PutPolicy{Policy: Policy{VHost: "/", Name: name, Pattern: pattern, Definition: amqp.Table{"max-length": length}}}
	}
	f.ok(untyped("q"))
	f.ok(bind("old"))
	f.ok(put("old", "q", 1))
	for _, cmd := range []Command{bind("old"), bind("new"), put("old", "q", 2), put("old", strings.Repeat("q", 200), 2), put("new", "q", 1), untyped("q"), untyped("new")} {
		early := f.CheckDisk(cmd, full)
		applied := must(f.Apply(Entry{FullDisk: full, Requests: []Request{{Command: must(EncodeCommand(cmd))}}}))[0]
		if (early == nil) != (applied.Err == nil) {
			t.Errorf("%+v gets %v before it is logged, and %v afterwards", cmd, early, applied.Err)
		}
	}
}
