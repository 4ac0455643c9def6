package meta

import "testing"

// The older release accepts the argument, and ignores it.
func TestAKeyThatWasDeclaredBeforeTheUpgradeCountsFromTheRaise(t *testing.T) {
	f, declaration := newOlderFixture(t), untyped("scans")
	declaration.Args = map[string]any{"x-group-header": "parcel", "x-crash-blames": []any{"malformed"}}
	group := f.ok(declaration).Queue.Group
	f.ok(ApplyPolicies{VHost: "/", Matches: []Matched{{Group: group}}})
	if f.Queues.Record(group).Settings.Work.IsSet() || len(f.SweepVHost("/").Next(nil, 10, 10)) > 0 {
		t.Error("a queue has, or is to get, a setting that the older release cannot read")
	}
	f.raise()
	f.State = must(Restore(f.Snapshot()))
	if rules := f.Queues.Record(group).Settings.Work.Rules(); rules.KeyHeader != "parcel" {
		t.Errorf("after the raise its rules are %+v", rules)
	}
}
