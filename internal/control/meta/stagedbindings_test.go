package meta

import "testing"

func TestASnapshotKeepsABindingStaged(t *testing.T) {
	f, source := newFixture(t, 1), Name{"/", "amq.fanout"}
	ticket := f.ok(BeginImport{Claims: []Claim{{VHost: "/", File: "f"}}}).Ticket
	f.ok(Import{Ticket: ticket, Definitions: Definitions{Bindings: []Binding{{VHost: "/", Source: source.Name, Destination: "amq.direct", ToExchange: true}}}})
	restored := must(Restore(f.Snapshot()))
	if all, inForce := restored.VHosts.Bindings(source), restored.VHosts.BindingsInForce(source); len(all) != 1 || len(inForce) != 0 {
		t.Errorf("%d of %d bindings are in force", len(inForce), len(all))
	}
}
