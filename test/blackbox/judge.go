package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

// The rules. The prefix is the promise's number; README.md explains each.
const (
	ruleLost      = "1 lost"
	ruleForeign   = "1 foreign"
	ruleGap       = "2 gap"
	ruleOrder     = "2 order"
	ruleFlag      = "2 flag"
	rulePriority  = "2 priority"
	ruleEarly     = "2 early"
	ruleAvailable = "3 available"
	ruleUnsafe    = "3 unsafe-change"
	ruleDrained   = "3 drained"
	ruleMidStep   = "3 mid-step"
	ruleMinority  = "4 false-confirm"
	ruleMembers   = "5 members"
	ruleResidue   = "5 residue"
	ruleStale     = "6 stale-answer"
	ruleWait      = "6 wait"
	ruleDiverged  = "6 diverged"
	rulePrompt    = "x prompt"
	ruleCalm      = "x calm-nack"
	ruleBystander = "x bystander"
	ruleLetGo     = "x let-go"
	ruleRecover   = "x recover"
	ruleHang      = "x hang"
	ruleCrash     = "x crash"
	ruleConverged = "x converged"
	ruleInterface = "x interface"
)

var rules = []string{ruleLost, ruleForeign, ruleGap, ruleOrder, ruleFlag, rulePriority, ruleEarly, ruleAvailable, ruleUnsafe,
	ruleDrained, ruleMidStep, ruleMinority, ruleMembers, ruleResidue, ruleStale, ruleWait, ruleDiverged, rulePrompt, ruleCalm,
	ruleBystander, ruleLetGo, ruleRecover, ruleHang, ruleCrash, ruleConverged, ruleInterface}

// A Verdict says, by rule, how many cases were judged and which failed.
type Verdict struct {
	Checked    map[string]int
	Violations map[string][]string
	Timings    []Timing
}

func (v Verdict) fail(rule, format string, args ...any) {
	v.Violations[rule] = append(v.Violations[rule], fmt.Sprintf(format, args...))
}

// judge applies every rule to a record. It is pure.
func judge(rec *Record) Verdict {
	v := Verdict{map[string]int{}, map[string][]string{}, rec.Timings}
	rec = rec.rerouted()
	events := judgeBodies(rec, v)
	excused := judgeLoss(rec, events, v)
	events = slices.DeleteFunc(events, func(e Event) bool { return slices.Contains(rec.Unordered, rec.Sessions[e.Session].Queue) })
	judgeFlags(rec, events, v)
	judgeBystanders(rec, events, v)
	judgeDismissals(rec, events, v)
	judgeOrder(rec, events, v)
	judgePriorities(rec, events, maps.Clone(excused), v)
	judgeGaps(rec, events, excused, v)
	judgeDelays(rec, events, v)
	judgeAnswers(rec, v)
	for _, s := range rec.Snapshots {
		v.Checked[s.Rule]++
		for _, flaw := range s.flaws() {
			v.fail(s.Rule, "at %v: %s", s.At, flaw)
		}
	}
	for _, e := range rec.Expectations {
		v.Checked[e.Rule]++
		if e.Want != e.Got {
			v.fail(e.Rule, "%s: want %s, got %s: %s", e.What, e.Want, e.Got, e.Detail)
		}
	}
	return v
}

func (rec *Record) message(id int) string {
	return fmt.Sprintf("message %d %+v", id, rec.Publishes[id])
}

func (rec *Record) delivery(e Event) string {
	return fmt.Sprintf("at %v session %d on %s got (redelivered=%t) %s",
		e.At, e.Session, rec.Sessions[e.Session].Node, e.Redelivered, rec.message(e.Message))
}

// rerouted returns the record with each message that had two possible queues assigned to one. If it reached both, it is foreign to its first.
func (rec *Record) rerouted() *Record {
	out := *rec
	out.Publishes = slices.Clone(rec.Publishes)
	for _, e := range rec.Events {
		if e.Kind != delivered || e.Message < 0 || e.Message >= len(out.Publishes) {
			continue
		}
		if p := &out.Publishes[e.Message]; p.Or != "" && p.Or == rec.Sessions[e.Session].Queue {
			p.Queue = p.Or
		}
	}
	return &out
}

// judgeBodies requires each delivery to be a message sent to that very queue, and returns the events about those.
func judgeBodies(rec *Record, v Verdict) (sound []Event) {
	for _, e := range rec.Events {
		s := rec.Sessions[e.Session]
		known := e.Message >= 0 && e.Message < len(rec.Publishes) && rec.Publishes[e.Message].Queue == s.Queue
		if e.Kind == delivered {
			v.Checked[ruleForeign]++
			if !known {
				v.fail(ruleForeign, "at %v %+v got message %d, which is damaged or was not sent there", e.At, s, e.Message)
			}
		}
		if known && e.Kind != gotEmpty {
			sound = append(sound, e)
		}
	}
	return sound
}

// before is the order of promise 2.
func (rec *Record) before(a, b int) bool {
	pa, pb := rec.Publishes[a], rec.Publishes[b]
	return pa.Outcome == confirmed && pa.Class == pb.Class && (pa.Channel == pb.Channel && a < b || pa.Answered < pb.Sent)
}

// judgeLoss requires every confirmed message to arrive. It returns the missing ones, so that each is reported once.
// An auto-ack session that breaks takes with it what was in its socket: messages after the last that it read,
// sent before a later session read anything.
func judgeLoss(rec *Record, events []Event, v Verdict) (missing map[int]bool) {
	arrived := map[int]bool{}
	first, last := map[int]Event{}, map[int]Event{}
	for _, e := range events {
		arrived[e.Message] = true
		if _, ok := first[e.Session]; !ok {
			first[e.Session] = e
		}
		last[e.Session] = e
	}
	inBrokenSocket := func(id int) bool {
		p, possible := rec.Publishes[id], false
		for i, s := range rec.Sessions {
			if s.Queue != p.Queue {
				continue
			}
			if e, ok := first[i]; ok {
				if possible && p.Sent < e.At && !rec.before(e.Message, id) {
					return true
				}
				possible = false
			}
			if e, ok := last[i]; s.AutoAck && s.Broken && !(ok && rec.before(id, e.Message)) {
				possible = true
			}
		}
		return possible
	}
	missing = map[int]bool{}
	for id, p := range rec.Publishes {
		if p.Outcome != confirmed || p.Doomed {
			continue
		}
		v.Checked[ruleLost]++
		if !arrived[id] {
			missing[id] = true
			if !inBrokenSocket(id) {
				v.fail(ruleLost, "%s never arrived", rec.message(id))
			}
		}
	}
	return missing
}

// socketTimeMax is how long a delivery is taken to lie in a socket at most. Readers here never dawdle.
const socketTimeMax = time.Second

// judgeFlags allows one unflagged delivery, which must be the first. Where readers compete,
// it may be read later than a flagged one, but only if it can have been in its socket by then.
func judgeFlags(rec *Record, events []Event, v Verdict) {
	earlier, first := map[int]Event{}, map[int]Event{}
	for _, e := range events {
		if e.Kind != delivered {
			continue
		}
		prev, repeat := earlier[e.Message]
		if f, ok := first[e.Message]; !ok {
			first[e.Message] = e
		} else if writtenLater := f.Session == e.Session || f.At < max(e.Asked, e.At-socketTimeMax); writtenLater && !repeat {
			prev, repeat = f, true
		}
		if repeat {
			v.Checked[ruleFlag]++
			if !e.Redelivered {
				v.fail(ruleFlag, "%s, after session %d got it at %v", rec.delivery(e), prev.Session, prev.At)
			}
		}
		if !e.Redelivered || !rec.Sessions[e.Session].Shared {
			earlier[e.Message] = e
		}
	}
}

// judgeBystanders requires that elections and moves repeat nothing to a consumer on another node.
func judgeBystanders(rec *Record, events []Event, v Verdict) {
	seen := map[[2]int]bool{} // by session and message
	for _, e := range events {
		if key := [2]int{e.Session, e.Message}; e.Kind == delivered && rec.Sessions[e.Session].Bystander {
			v.Checked[ruleBystander]++
			if seen[key] {
				v.fail(ruleBystander, "%s, for the second time", rec.delivery(e))
			}
			seen[key] = true
		}
	}
}

// judgeDismissals requires a node that leaves in good order to have confirmed all that it passed on.
func judgeDismissals(rec *Record, events []Event, v Verdict) {
	for _, e := range events {
		if p := rec.Publishes[e.Message]; e.Kind == delivered && slices.Contains(rec.Dismissed, p.Channel) {
			v.Checked[ruleLetGo]++
			if p.Outcome != confirmed {
				v.fail(ruleLetGo, "%s, whose publisher was sent away without a confirm", rec.delivery(e))
			}
		}
	}
}

// judgeOrder requires a session to meet messages in order. Where readers compete, a message
// that another returned may rightly come late, so flagged ones are not judged.
func judgeOrder(rec *Record, events []Event, v Verdict) {
	const anyChannel = -1
	type stream struct {
		session, channel int
		Class
	}
	seen := map[[2]int]bool{}  // by session and message
	newest := map[stream]int{} // the last sent of those met
	for _, e := range events {
		if e.Kind != delivered || seen[[2]int{e.Session, e.Message}] {
			continue
		}
		seen[[2]int{e.Session, e.Message}] = true
		judged := !e.Redelivered || !rec.Sessions[e.Session].Shared
		if judged {
			v.Checked[ruleOrder]++
		}
		for _, channel := range []int{anyChannel, rec.Publishes[e.Message].Channel} {
			key := stream{e.Session, channel, rec.Publishes[e.Message].Class}
			other, ok := newest[key]
			if ok && judged && rec.before(e.Message, other) {
				v.fail(ruleOrder, "%s, after %s", rec.delivery(e), rec.message(other))
				break
			}
			newest[key] = max(other, e.Message)
		}
	}
}

// judgeGaps requires, of a queue with one reader at a time, that when a message arrives each
// confirmed one before it has been acked or is held by the same session. So a reconnecting consumer
// may not overtake its unacked messages, and a requeued message must come next.
func judgeGaps(rec *Record, events []Event, done map[int]bool, v Verdict) {
	type line struct {
		queue   string
		channel int // -1 for all of the queue's messages, in order of confirm
		Class
	}
	owed := map[line][]int{}
	for id, p := range rec.Publishes {
		if p.Outcome == confirmed && !p.Doomed {
			for _, l := range []line{{p.Queue, -1, p.Class}, {p.Queue, p.Channel, p.Class}} {
				owed[l] = append(owed[l], id)
			}
		}
	}
	for l, ids := range owed {
		if l.channel == -1 {
			slices.SortFunc(ids, func(a, b int) int { return cmp.Compare(rec.Publishes[a].Answered, rec.Publishes[b].Answered) })
		}
	}
	holder := map[int]int{}
	for _, e := range events {
		s := rec.Sessions[e.Session]
		switch {
		case e.Kind == acked:
			done[e.Message] = true
		case s.Shared:
		case e.Kind == requeued:
			delete(holder, e.Message)
		default:
			v.Checked[ruleGap]++
			holder[e.Message] = e.Session
			done[e.Message] = done[e.Message] || s.AutoAck
			p := rec.Publishes[e.Message]
			for _, l := range []line{{s.Queue, -1, p.Class}, {s.Queue, p.Channel, p.Class}} {
				for len(owed[l]) > 0 && done[owed[l][0]] {
					owed[l] = owed[l][1:]
				}
				for _, id := range owed[l] {
					if !rec.before(id, e.Message) {
						break
					}
					if h, held := holder[id]; !done[id] && (!held || h != e.Session) {
						v.fail(ruleGap, "%s, overtaking %s (unacked by an earlier session: %t)", rec.delivery(e), rec.message(id), held)
						done[id] = true
					}
				}
			}
		}
	}
}

// judgePriorities requires, of a queue with one reader at a time, that a message waits for each of a higher priority that
// was certainly in the queue when it left: one that was confirmed before it was sent, or before the reader began or asked.
func judgePriorities(rec *Record, events []Event, done map[int]bool, v Verdict) {
	owed := map[string]map[int][]int{} // by queue and priority, in order of confirm
	for id, p := range rec.Publishes {
		if p.Outcome == confirmed && !p.Doomed {
			if owed[p.Queue] == nil {
				owed[p.Queue] = map[int][]int{}
			}
			owed[p.Queue][p.Priority] = append(owed[p.Queue][p.Priority], id)
		}
	}
	for _, lines := range owed {
		for _, ids := range lines {
			slices.SortFunc(ids, func(a, b int) int { return cmp.Compare(rec.Publishes[a].Answered, rec.Publishes[b].Answered) })
		}
	}
	holder := map[int]int{}
	for _, e := range events {
		s, p := rec.Sessions[e.Session], rec.Publishes[e.Message]
		switch lines := owed[s.Queue]; {
		case e.Kind == acked:
			done[e.Message] = true
		case s.Shared || len(lines) < 2:
		case e.Kind == requeued:
			delete(holder, e.Message)
		default:
			v.Checked[rulePriority]++
			holder[e.Message] = e.Session
			done[e.Message] = done[e.Message] || s.AutoAck
			for priority, ids := range lines {
				for len(ids) > 0 && done[ids[0]] {
					ids = ids[1:]
				}
				lines[priority] = ids
				for _, id := range ids {
					if priority <= p.Priority || rec.Publishes[id].Answered >= max(p.Sent, s.Began, e.Asked) {
						break
					}
					if h, held := holder[id]; !done[id] && (!held || h != e.Session) {
						v.fail(rulePriority, "%s, overtaking %s (unacked by an earlier session: %t)", rec.delivery(e), rec.message(id), held)
						done[id] = true
					}
				}
			}
		}
	}
}

// judgeDelays requires that no message arrives before its delay has passed since it was sent.
func judgeDelays(rec *Record, events []Event, v Verdict) {
	for _, e := range events {
		if p := rec.Publishes[e.Message]; e.Kind == delivered && p.Delay > 0 {
			v.Checked[ruleEarly]++
			if early := p.Sent + p.Delay - e.At; early > 0 {
				v.fail(ruleEarly, "%s, %v early", rec.delivery(e), early)
			}
		}
	}
}

// judgeAnswers requires an answer to each publish, and none of the forbidden kind within a window.
func judgeAnswers(rec *Record, v Verdict) {
	for id, p := range rec.Publishes {
		if p.Outcome == unanswered {
			v.fail(ruleHang, "%s was never answered", rec.message(id))
		}
	}
	for _, w := range rec.Windows {
		covers := func(node, queue string, asked time.Duration) bool {
			return (w.Node == "" || w.Node == node) && (w.Queue == "" || w.Queue == queue) && w.From < asked && asked < w.To
		}
		forbidden := confirmed
		if w.Rule == ruleCalm {
			forbidden = nacked
		}
		for id, p := range rec.Publishes {
			if covers(p.Node, p.Queue, p.Sent) {
				v.Checked[w.Rule]++
				if p.Outcome == forbidden && (p.Answered < w.To || w.Rule == ruleCalm) {
					v.fail(w.Rule, "%s within %+v", rec.message(id), w)
				}
			}
		}
		for _, e := range rec.Events {
			if s := rec.Sessions[e.Session]; w.Rule == ruleStale && covers(s.Node, s.Queue, e.Asked) && e.At < w.To {
				v.fail(w.Rule, "basic.get on %s was answered, %+v, within %+v", s.Node, e, w)
			}
		}
	}
}
