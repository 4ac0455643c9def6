package main

import (
	"go/parser"
	"go/token"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// sound returns a record that keeps every promise. Messages 0 and 1 share a channel, and 2 is sent
// on another after they were confirmed. Session 0 dies holding message 0, and session 1 reads all three.
func sound() *Record {
	trio := []string{"n1", "n2", "n3"}
	held := func() []Replica { return []Replica{{Queue: "q", Role: "follower", Voters: trio, Applied: 9}} }
	return &Record{
		Publishes: []Publish{
			{Queue: "q", Node: "n1", Channel: 1, Sent: 10, Answered: 20, Outcome: confirmed},
			{Queue: "q", Node: "n1", Channel: 1, Sent: 11, Answered: 21, Outcome: confirmed},
			{Queue: "q", Node: "n2", Channel: 2, Sent: 30, Answered: 40, Outcome: confirmed},
			{Queue: "q", Node: "n3", Channel: 3, Sent: 50, Answered: 60, Outcome: nacked},
		},
		Sessions: []Session{{Queue: "q", Broken: true}, {Queue: "q"}},
		Events:   []Event{got(0, 0), again(1, 0), got(1, 1), got(1, 2)},
		Windows:  []Window{{Rule: ruleMinority, Node: "n3", From: 0, To: 99}, {Rule: ruleStale, Queue: "q", From: 35, To: 99}},
		Snapshots: []Snapshot{{
			Rule: ruleMembers, Declared: []string{"q"}, Retired: []string{"n4"}, Reached: map[string]uint64{"q": 9},
			Status: Status{Converged: true, Nodes: []NodeStatus{
				{Name: "n1", Rack: "r1", State: "active", Live: true}, {Name: "n2", Rack: "r2", State: "active", Live: true},
				{Name: "n3", Rack: "r3", State: "active", Live: true}, {Name: "n4", Rack: "r4", State: "drained", Live: true},
				{Name: "n5", Rack: "r3", State: "active", Live: true}}},
			Queues:   []Placement{{Name: "q", Desired: trio, Voters: trio}},
			Replicas: map[string][]Replica{"n1": held(), "n2": held(), "n3": held()},
		}},
	}
}

func got(session, id int) Event { return Event{Kind: delivered, Session: session, Message: id, At: 70} }

func again(session, id int) Event {
	e := got(session, id)
	e.Redelivered = true
	return e
}

func events(list ...Event) func(*Record) { return func(r *Record) { r.Events = list } }

func snapshot(rule string, change func(*Snapshot)) func(*Record) {
	return func(r *Record) {
		r.Snapshots[0].Rule = rule
		change(&r.Snapshots[0])
	}
}

func autoAck(list ...Event) func(*Record) {
	return func(r *Record) { r.Sessions[0].AutoAck, r.Events = true, list }
}

// secondRoute lets message 2 go to another queue, which session 0 reads.
func secondRoute(list ...Event) func(*Record) {
	return func(r *Record) { r.Publishes[2].Or, r.Sessions[0].Queue, r.Events = "other", "other", list }
}

func TestRules(t *testing.T) {
	type planted struct {
		name  string
		plant func(*Record)
		want  []string
	}
	cases := []planted{
		{"nothing wrong", func(*Record) {}, nil},
		{"a nacked message arrives", func(r *Record) { r.Events = append(r.Events, got(1, 3)) }, nil},
		{"auto-ack loses what was in its socket", autoAck(got(0, 0), got(1, 2)), nil},
		{"auto-ack skips a message", autoAck(got(0, 1), got(1, 2)), []string{ruleLost}},
		{"a loss after auto-ack recovered", autoAck(got(0, 0), got(1, 1)), []string{ruleLost}},
		{"a lost message", events(got(1, 0), got(1, 2)), []string{ruleLost}},
		{"a damaged body", func(r *Record) { r.Events = append(r.Events, got(1, -1)) }, []string{ruleForeign}},
		{"a deleted queue's message", func(r *Record) {
			r.Publishes[3].Queue = "q#0"
			r.Events = append(r.Events, got(1, 3))
		}, []string{ruleForeign}},
		{"swapped on one channel", events(got(1, 1), got(1, 0), got(1, 2)), []string{ruleGap, ruleOrder}},
		{"swapped across channels", events(got(1, 0), got(1, 2), got(1, 1)), []string{ruleGap, ruleOrder}},
		{"a reconnect overtakes", events(got(0, 0), got(1, 1), got(1, 2)), []string{ruleGap}},
		{"a requeue loses its place", events(got(1, 0), Event{Kind: requeued, Session: 1}, got(1, 1), again(1, 0), got(1, 2)), []string{ruleGap}},
		{"a lost ack returns too late", events(got(0, 0), Event{Kind: acked}, got(1, 1), again(1, 0), got(1, 2)), []string{ruleOrder}},
		{"competing readers", func(r *Record) {
			r.Sessions[0].Shared = true
			r.Events = []Event{got(0, 1), {Kind: acked, Message: 1}, again(0, 0), again(1, 0), got(1, 2)}
		}, nil},
		{"an unflagged repeat", func(r *Record) { r.Events[1].Redelivered = false }, []string{ruleFlag}},
		{"an unflagged delivery that lay in a socket", competing(socketTimeMax), nil},
		{"an unflagged delivery that was written late", competing(socketTimeMax + 1), []string{ruleFlag}},
		{"a higher priority goes first", func(r *Record) {
			r.Publishes[2].Priority, r.Events = 1, []Event{got(1, 2), got(1, 0), got(1, 1)}
		}, nil},
		{"a higher priority that came too late to go first", func(r *Record) { r.Publishes[2].Priority = 1 }, nil},
		{"a higher priority is passed over", func(r *Record) { r.Publishes[2].Priority, r.Sessions[1].Began = 1, 50 }, []string{rulePriority}},
		{"swapped within a priority", func(r *Record) {
			r.Publishes[0].Priority, r.Publishes[1].Priority, r.Events = 1, 1, []Event{got(1, 1), got(1, 0), got(1, 2)}
		}, []string{ruleGap, ruleOrder}},
		{"a delayed message is overtaken", func(r *Record) {
			r.Publishes[0].Delay, r.Events = 60, []Event{got(1, 1), got(1, 2), got(1, 0)}
		}, nil},
		{"a delayed message is early", func(r *Record) { r.Publishes[0].Delay = 61 }, []string{ruleEarly}},
		{"a message takes its other route", secondRoute(got(1, 0), got(1, 1), got(0, 2)), nil},
		{"a message takes both routes", secondRoute(got(1, 0), got(1, 1), got(1, 2), got(0, 2)), []string{ruleForeign}},
		{"a recovered queue repeats and reorders", func(r *Record) {
			r.Unordered, r.Events = []string{"q"}, []Event{got(1, 2), got(1, 0), got(1, 0), got(1, 1)}
		}, nil},
		{"a recovered queue loses a message that was not given up", func(r *Record) { r.Unordered, r.Events = []string{"q"}, r.Events[:3] }, []string{ruleLost}},
		{"a bystander sees a repeat", func(r *Record) {
			r.Sessions[1].Bystander, r.Events = true, append(r.Events, again(1, 2))
		}, []string{ruleBystander}},
		{"a node leaves without a confirm", func(r *Record) { r.Dismissed, r.Events = []int{3}, append(r.Events, got(1, 3)) }, []string{ruleLetGo}},
		{"a minority confirms", func(r *Record) { r.Windows[0].Node = "n2" }, []string{ruleMinority}},
		{"an old disk confirms", func(r *Record) { r.Windows[1].From = 25 }, []string{ruleStale}},
		{"an old disk says empty", func(r *Record) { r.Events = append(r.Events, Event{Kind: gotEmpty, Asked: 50, At: 51}) }, []string{ruleStale}},
		{"a move nacks", func(r *Record) { r.Windows[0].Rule = ruleCalm }, []string{ruleCalm}},
		{"no answer", func(r *Record) { r.Publishes[3].Outcome = unanswered }, []string{ruleHang}},
		{"a drain that is done", snapshot(ruleDrained, func(*Snapshot) {}), nil},
		{"a drain leaves two voters", snapshot(ruleDrained, func(s *Snapshot) { s.Replicas["n3"][0].Role = "learner" }), []string{ruleDrained}},
		{"a drain leaves a copy", snapshot(ruleDrained, func(s *Snapshot) { s.Replicas["n4"] = s.Replicas["n1"] }), []string{ruleDrained}},
	}
	for name, change := range map[string]func(*Snapshot){
		"a ghost copy":           func(s *Snapshot) { s.Replicas["n5"] = s.Replicas["n1"] },
		"a missing copy":         func(s *Snapshot) { delete(s.Replicas, "n2") },
		"an orphan":              func(s *Snapshot) { s.Replicas["n5"] = []Replica{{Queue: "deleted"}} },
		"a vanished queue":       func(s *Snapshot) { s.Queues, s.Replicas = nil, nil },
		"a copy that disagrees":  func(s *Snapshot) { s.Replicas["n2"][0].Voters = []string{"n1", "n2"} },
		"a copy that lags":       func(s *Snapshot) { s.Replicas["n2"][0].Applied-- },
		"two copies in one rack": func(s *Snapshot) { s.Status.Nodes[2].Rack = "r1" },
		"never converged":        func(s *Snapshot) { s.Status.Converged = false },
		"retirement forgotten":   func(s *Snapshot) { s.Status.Nodes[3].State = "active" },
	} {
		cases = append(cases, planted{name, snapshot(ruleMembers, change), []string{ruleMembers}})
	}
	for _, rule := range []string{ruleAvailable, ruleUnsafe, ruleMidStep, ruleResidue, ruleWait, ruleDiverged, rulePrompt,
		ruleRecover, ruleCrash, ruleConverged, ruleInterface} {
		cases = append(cases, planted{"unmet " + rule, func(r *Record) {
			r.Expectations = []Expectation{{Rule: rule, Want: "true", Got: "false"}}
		}, []string{rule}})
	}
	untested := slices.Clone(rules)
	for _, c := range cases {
		rec := sound()
		c.plant(rec)
		if v := judge(rec); !sameSet(slices.Collect(maps.Keys(v.Violations)), c.want) {
			t.Errorf("%s: want %v, got %v", c.name, c.want, v.Violations)
		}
		untested = slices.DeleteFunc(untested, func(rule string) bool { return slices.Contains(c.want, rule) })
	}
	if len(untested) > 0 {
		t.Errorf("nothing is planted for %v", untested)
	}
}

func TestOneFlippedBitSpoilsABody(t *testing.T) {
	body := bodyOf(42, false)
	if id := idOf(body); id != 42 {
		t.Fatalf("got %d", id)
	}
	for i := range body {
		body[i] ^= 1
		if idOf(body) != -1 {
			t.Fatalf("byte %d went unnoticed", i)
		}
		body[i] ^= 1
	}
}

func TestResidueAndCrashesAreFound(t *testing.T) {
	r := &run{dir: t.TempDir()}
	for name, data := range map[string][]byte{"recycled": bodyOf(7, false)[5:], "n1.log": []byte("panic: planted")} {
		if err := os.WriteFile(r.path(name), data, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if found := residue(r.dir); !slices.Equal(found, []string{r.path("recycled")}) {
		t.Errorf("residue in %v", found)
	}
	r.readLogs()
	if v := judge(&r.rec); len(v.Violations[ruleCrash]) != 1 {
		t.Errorf("got %v", v.Violations)
	}
}

func TestConvergedTooEarly(t *testing.T) {
	s := sound().Snapshots[0].Status
	if s.premature("n4") || !s.premature("n1") {
		t.Error("only a drained node may go with converged")
	}
}

func TestImportsNothingOfDrovers(t *testing.T) {
	paths, _ := filepath.Glob("*.go")
	for _, path := range paths {
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ImportsOnly)
		if err != nil {
			t.Fatal(err)
		}
		for _, spec := range file.Imports {
			if strings.Contains(spec.Path.Value, "drover") {
				t.Errorf("%s imports %s", path, spec.Path.Value)
			}
		}
	}
}

// competing has one reader get a message unflagged, some time after another got it flagged.
func competing(lateBy time.Duration) func(*Record) {
	return func(r *Record) {
		r.Sessions[0].Shared, r.Sessions[1].Shared = true, true
		r.Events = []Event{again(0, 0), got(1, 0), got(1, 1), got(1, 2)}
		r.Events[1].At = r.Events[0].At + lateBy
	}
}
