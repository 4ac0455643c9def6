package model

import (
	"testing"

	"github.com/drover-mq/drover/test/model/ends"
	"github.com/drover-mq/drover/test/model/search"
)

func searchEnds(without ends.Rule) search.Result[ends.Step] {
	return search.Run(func() search.Model[ends.State, ends.Step] { return ends.Model{Without: without} })
}

func TestNoEndOfAQueueLosesAMessage(t *testing.T) {
	r := searchEnds("")
	if t.Logf("%d states, to a depth of %d", r.States, r.Depth); r.Err != nil {
		t.Fatalf("%v: %s", r.Err, search.Format(r.Trace))
	}
}

func TestTheEndOfAQueueNeedsEachOfItsRules(t *testing.T) {
	for _, rule := range ends.Rules {
		r := searchEnds(rule)
		if t.Logf("without %s, %v: %s", rule, r.Err, search.Format(r.Trace)); r.Err == nil {
			t.Errorf("nothing goes wrong without %s", rule)
		}
	}
}
