package timeline

import (
	"encoding/json"
	"math"
	"testing"
	"time"

	"github.com/drover-mq/drover/test/lab/history"
)

// steadyQueue gets 100 messages a second through n1 for ten seconds, each confirmed in 1 ms.
func steadyQueue() *history.Queue {
	q := &history.Queue{Name: "q", Channels: []history.Channel{{Node: "n1"}}}
	for at := time.Duration(0); at < 10*time.Second; at += 10 * time.Millisecond {
		q.Publishes = append(q.Publishes, history.Publish{Sent: at, Answered: at + time.Millisecond, Outcome: history.Confirmed})
	}
	return q
}

func build(q *history.Queue, harm Harm) map[string]Timeline {
	b := NewBuilder(0, 10*time.Second, harm)
	b.AddPublishes(q)
	return b.Timelines()
}

func near(got, want float64) bool { return math.Abs(got-want) <= want/50 }

func TestNacksAreInfinitelySlowInTheirWindow(t *testing.T) {
	q := steadyQueue()
	for i := range 8 {
		q.Publishes[700+i].Outcome = history.Nacked
	}
	line := build(q, Harm{})[All]
	if sum := line.Sum(); !near(sum.Confirm.Millis(0.99), 1) || sum.Nacks != 8 || sum.Stall != 81*time.Millisecond {
		t.Errorf("p99 %v, %d nacks, stall %v", sum.Confirm.Millis(0.99), sum.Nacks, sum.Stall)
	}
	if worst := line.WorstP99Millis(5); !math.IsInf(worst, 1) {
		t.Errorf("8 nacks in 500 gave a p99 of %v", worst)
	}
}

func TestLatencyRunsFromTheIntendedTime(t *testing.T) {
	q := steadyQueue()
	q.Publishes[900].LateMicros = 2e6
	if got := build(q, Harm{})[All][7].Confirm.Millis(1); !near(got, 2001) {
		t.Errorf("the slowest of second 7 took %v ms", got)
	}
}

func TestANodeThatAQueueHasMovedToCountsAgainstItsMajority(t *testing.T) {
	failed := map[string]bool{"a": true, "d": true}
	harm := Harm{Leaving: failed, Failed: failed, Before: []history.Placement{{Name: "q", Voters: []string{"a", "b", "c"}}}}
	for target, want := range map[string]int64{"d": 0, "e": 1000} {
		harm.Held = map[string][]string{"q": {"a", "b", target}}
		if got := build(steadyQueue(), harm)[Majority].Sum().Confirm.Finite(); got != want {
			t.Errorf("after a move to %s, %d publishes had a majority", target, got)
		}
	}
}

func TestClasses(t *testing.T) {
	q := steadyQueue()
	for i := 501; i < 600; i++ {
		q.Publishes[i].Answered = 6 * time.Second
	}
	for _, c := range []struct {
		failed []string
		want   [5]int64
	}{
		{[]string{"n1"}, [5]int64{1000}},
		{[]string{"a", "b"}, [5]int64{1000, 1000}},
		{[]string{"a"}, [5]int64{1000, 1000, 1000, 900}},
		{[]string{"b"}, [5]int64{1000, 1000, 1000, 1000, 1000}},
	} {
		failed := map[string]bool{}
		for _, node := range c.failed {
			failed[node] = true
		}
		harm := Harm{Leaving: failed, Failed: failed, Before: []history.Placement{{Name: "q", Leader: "a", Voters: []string{"a", "b", "c"}}}}
		harm.Orphaned = harm.EstimateOrphaned(5 * time.Second)
		lines := build(q, harm)
		for i, class := range Classes {
			if got := lines[class].Sum().Confirm.Finite(); got != c.want[i] {
				t.Errorf("with %v failed, %s has %d publishes, want %d", c.failed, class, got, c.want[i])
			}
		}
	}
}

// The survey said that a led. What counts is who led when it failed, and when that was.
func TestClassesFollowTheLeaderAtTheFault(t *testing.T) {
	q := steadyQueue()
	for i := 501; i < 600; i++ {
		q.Publishes[i].Answered = 6 * time.Second
	}
	before := []history.Placement{{Name: "q", Leader: "a", Voters: []string{"a", "b", "c"}}}
	for _, c := range []struct {
		name, failed string
		orphaned     map[string]history.Time
		excused      bool
	}{
		{"it had handed over, so the stall counts", "a", map[string]history.Time{}, false},
		{"it had been handed to, and failed a second after another", "b", map[string]history.Time{"q": 5 * time.Second}, true},
	} {
		failed := map[string]bool{c.failed: true}
		lines := build(q, Harm{Leaving: failed, Failed: failed, Before: before, Orphaned: c.orphaned})
		for _, class := range []string{WithLeader, LeaderAlive} {
			if stall := lines[class].Sum().Stall; (stall < 100*time.Millisecond) != c.excused {
				t.Errorf("%s: %s stalled for %v", c.name, class, stall)
			}
		}
	}
}

func TestMergingThroughJSON(t *testing.T) {
	q := steadyQueue()
	q.Publishes[0].Outcome = history.Unanswered
	line := build(q, Harm{})[All]
	data, err := json.Marshal(line)
	var shard Timeline
	if err != nil || json.Unmarshal(data, &shard) != nil {
		t.Fatal(err)
	}
	line.Merge(shard)
	if h := line.Sum().Confirm; h.Finite() != 1998 || h.infinite != 2 || !near(h.Millis(0.5), 1) {
		t.Errorf("%d finite, %d infinite, median %v", h.Finite(), h.infinite, h.Millis(0.5))
	}
}
