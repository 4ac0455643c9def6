package interop

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
)

// definitionsOf returns each item of a broker's export, as text.
func definitionsOf(t *testing.T, s side) (items []string) {
	var sections map[string]json.RawMessage
	s.api.do(t, "GET /api/definitions", "", &sections)
	for name, section := range sections {
		var list []json.RawMessage
		_ = json.Unmarshal(section, &list) // The other sections only describe the file.
		for _, item := range list {
			items = append(items, name+string(item))
		}
	}
	return items
}

// furnish gives a broker one definition of each kind, with values that depend on n.
func furnish(t *testing.T, s side, n int) {
	pattern := fmt.Sprint("^p", n)
	for _, request := range [][2]string{
		{"users/billing", fmt.Sprintf(`{"password": "word-%d", "tags": []}`, n)},
		{fmt.Sprint("users/own", n), `{"password": "word", "tags": ["administrator"]}`},
		{"vhosts/%2F", fmt.Sprintf(`{"description": "%d"}`, n)},
		{fmt.Sprint("vhosts/v", n), `{}`},
		{"permissions/%2F/billing", `{"configure": "", "write": "", "read": "` + pattern + `"}`},
		{"policies/%2F/all", fmt.Sprintf(`{"pattern": "", "definition": {"max-length": %d}}`, 100*n)},
		{fmt.Sprint("policies/%2F/own", n), `{"pattern": "` + pattern + `", "definition": {"max-length": 5}}`},
		{"vhost-limits/%2F/max-queues", fmt.Sprintf(`{"value": %d}`, 100*n)},
		{"global-parameters/site", fmt.Sprintf(`{"value": "%d"}`, n)},
	} {
		s.api.do(t, "PUT /api/"+request[0], request[1], nil)
	}
	c := dial(t, s.urls[0])
	c.exchange(fmt.Sprint("x", n), "fanout", nil)
	c.bound(fmt.Sprint("q", n), fmt.Sprint("x", n), "", nil)
}

func TestOnlyChangesNothingThatItDoesNotName(t *testing.T) {
	t.Parallel()
	from, to := startLoneDrover(t), startLoneDrover(t)
	furnish(t, from, 1)
	furnish(t, to, 2)
	old := dial(t, from.urls[0])
	old.exchange("scanners", "fanout", nil)
	old.bound("scans", "scanners", "", nil)
	old.send("scanners", "", "a")
	before := definitionsOf(t, to)
	report := startMover(t, from, to, "--only", "^/scans$").finish(t, 0)
	after := definitionsOf(t, to)
	added := slices.DeleteFunc(slices.Clone(after), func(item string) bool { return slices.Contains(before, item) })
	if len(after) != len(before)+3 || len(added) != 3 || slices.ContainsFunc(added, func(item string) bool { return !hasWords(item, []string{"scan"}) }) {
		t.Errorf("the target had %d definitions, and has %d. These are new: %q", len(before), len(after), added)
	}
	if slices.ContainsFunc(report.Notes, func(note string) bool { return hasWords(note, []string{"q2"}) }) {
		t.Errorf("a note names another queue of the target: %q", report.Notes)
	}
	dial(t, to.urls[0]).expect("scans", "a")
	startMover(t, from, to, "--dry-run").finish(t, 0).wantNote(t, "passwords", "'billing'")
}

func TestOnlyCopiesAVHostThatItNamesAndReplacesNoUser(t *testing.T) {
	t.Parallel()
	from, to := startLoneDrover(t), startLoneDrover(t)
	furnish(t, from, 1)
	furnish(t, to, 2)
	for _, user := range []string{"billing", "own1"} {
		from.api.do(t, "PUT /api/permissions/v1/"+user, `{"configure": "", "write": "", "read": ".*"}`, nil)
	}
	from.api.do(t, "PUT /api/policies/v1/p", `{"pattern": "", "definition": {"max-length": 7}}`, nil)
	before := definitionsOf(t, to)
	startMover(t, from, to, "--only", "^v1/").finish(t, 0).wantNote(t, "keep the passwords", "billing")
	after := definitionsOf(t, to)
	for _, item := range before {
		if !slices.Contains(after, item) {
			t.Errorf("the target has lost %s", item)
		}
	}
	for _, item := range after {
		if !slices.Contains(before, item) && !hasWords(item, []string{`"v1"`}) && !hasWords(item, []string{`"own1"`, `"tags":[]`}) {
			t.Errorf("the target has gained %s", item)
		}
	}
	for _, path := range []string{"policies/v1/p", "permissions/v1/billing", "permissions/v1/own1"} {
		to.api.do(t, "GET /api/"+path, "", nil)
	}
}

func TestOnlyBringsTheRoutesThatLeadToAQueueAndKeepsItsLetters(t *testing.T) {
	t.Parallel()
	from, to := startLoneDrover(t), startLoneDrover(t)
	old := dial(t, from.urls[0])
	for _, name := range []string{"front", "middle", "inner", "dlx"} {
		old.exchange(name, "fanout", nil)
	}
	must(t, old.ExchangeBind("middle", "", "front", false, nil))
	must(t, old.ExchangeBind("inner", "", "middle", false, nil))
	old.bound("dead", "dlx", "", nil)
	old.queue("scans", table{"x-dead-letter-exchange": "dlx", "x-queue-type": "quorum", "x-dead-letter-strategy": "at-most-once"})
	must(t, old.QueueBind("scans", "", "inner", false, nil))
	startMover(t, from, to, "--only", "^/scans$").finish(t, 0).wantNote(t, "letters wait", "/scans")
	startMover(t, from, to, "--only", "^/scans$").finish(t, 0)
	c := dial(t, to.urls[0])
	c.send("front", "", "later")
	must(t, (<-c.consume("scans")).Reject(false))
	startMover(t, from, to, "--only", "^/dead$").finish(t, 0)
	c.expect("dead", "later")
}

func TestOnlyListsTheRoutesThatItMayNotAdd(t *testing.T) {
	t.Parallel()
	from, to := startLoneDrover(t), startLoneDrover(t)
	old, c := dial(t, from.urls[0]), dial(t, to.urls[0])
	for _, name := range []string{"front", "inner", "dlx"} {
		old.exchange(name, "fanout", nil)
	}
	must(t, old.ExchangeBind("inner", "", "front", false, nil))
	old.bound("dead", "dlx", "", nil)
	old.bound("scans", "inner", "", nil)
	from.api.do(t, "PUT /api/policies/%2F/p", `{"pattern": "^scans$", "definition": {"dead-letter-exchange": "dlx"}}`, nil)
	c.exchange("inner", "fanout", nil)
	c.bound("other", "inner", "", nil)
	for _, more := range [][]string{{"--dry-run"}, nil} {
		refused := startMover(t, from, to, append(more, "--only", "^/scans$")...).finish(t, 3).Refused
		if len(refused) != 2 || !hasWords(refused[0], []string{"front", "inner"}) || !hasWords(refused[1], []string{"dead-letter route", "scans"}) {
			t.Errorf("it lists %q", refused)
		}
	}
	c.send("front", "", "fed")
	c.send("inner", "", "own")
	c.expect("other", "own")
}

func TestOnlyDoesNotSayThatLettersWaitWhereTheTargetsPolicyDropsThem(t *testing.T) {
	t.Parallel()
	from, to := startLoneDrover(t), startLoneDrover(t)
	old := dial(t, from.urls[0])
	old.queue("dead", nil)
	old.queue("scans", table{"x-queue-type": "quorum", "x-dead-letter-exchange": "", "x-dead-letter-routing-key": "dead"})
	to.api.do(t, "PUT /api/policies/%2F/p", `{"pattern": "", "definition": {"dead-letter-strategy": "at-most-once"}}`, nil)
	report := startMover(t, from, to, "--only", "^/scans$").finish(t, 3)
	if len(report.Refused) != 1 || slices.ContainsFunc(report.Notes, func(note string) bool { return hasWords(note, []string{"letters wait"}) }) {
		t.Errorf("it lists %q, and notes %q", report.Refused, report.Notes)
	}
}

func TestAMoveIsNotDoneWhileAClosedQueueOwesLetters(t *testing.T) {
	t.Parallel()
	from, to := startLoneDrover(t), startLoneDrover(t)
	old := dial(t, from.urls[0])
	old.queue("full", table{"x-max-length": 0, "x-overflow": "reject-publish"})
	old.queue("gone", table{"x-message-ttl": 0, "x-dead-letter-exchange": "", "x-dead-letter-routing-key": "full"})
	old.send("", "gone", "a", "b")
	must(t, errorOf(old.QueueDelete("gone", false, false, false)))
	accounts := startMover(t, from, to).finish(t, 3).Queues
	if last := accounts[len(accounts)-1]; !hasWords(last.Name, []string{"amq.ended.", "gone"}) || last.Held != 2 {
		t.Errorf("the report has %+v", accounts)
	}
	startMover(t, from, to, "--skip", "^/gone$").finish(t, 3) // Its letters are for a queue that is moved.
	startMover(t, from, to, "--skip", "^/(gone|full)$").finish(t, 0)
}
