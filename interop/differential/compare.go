package differential

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// admits reports whether a step is to be played. It leaves out one that has nothing to settle, or that would run into a deliberate difference.
func (g *game) admits(s Step) bool {
	if s.settles() && s.word(0) != "unknown" && len(g.rabbit.heldOn(s.Channel)) == 0 {
		return false
	}
	return !g.uses(func(k Known) bool { return k.avoids != nil && k.avoids(g, s) })
}

// excuses reports whether the difference that the current step has shown is deliberate.
func (g *game) excuses(s Step, d *Difference) bool {
	return g.uses(func(k Known) bool { return k.explains != nil && k.explains(g, s, d.ours, d.theirs) })
}

func (g *game) uses(applies func(Known) bool) bool {
	i := slices.IndexFunc(g.known, applies)
	if i >= 0 {
		g.excused[g.known[i].Name]++
	}
	return i >= 0
}

// shown returns the current step's events by stream, without what deliberately differs, and then the counts.
func (g *game) shown(c *client) []event {
	events := slices.SortedStableFunc(slices.Values(c.events), func(a, b event) int { return cmp.Compare(a.stream, b.stream) })
	events = append(events, c.counts...)
	for i := range events {
		e := &events[i]
		e.fields, e.headers = maps.Clone(e.fields), maps.Clone(e.headers)
		for _, k := range g.known {
			if k.blurs != nil {
				k.blurs(g, e)
			}
		}
	}
	return events
}

// compare returns nil if the brokers have shown the same in the current step.
func (g *game) compare(s Step) *Difference {
	ours, theirs := g.shown(g.drover), g.shown(g.rabbit)
	same := func(a, b event) bool { return a.String() == b.String() }
	for len(ours) > 0 && len(theirs) > 0 && same(ours[0], theirs[0]) {
		ours, theirs = ours[1:], theirs[1:]
	}
	for len(ours) > 0 && len(theirs) > 0 && same(ours[len(ours)-1], theirs[len(theirs)-1]) {
		ours, theirs = ours[:len(ours)-1], theirs[:len(theirs)-1]
	}
	if len(ours)+len(theirs) == 0 {
		return nil
	}
	first := func(events []event) event { return append(slices.Clip(events), event{kind: "nothing"})[0] }
	d := &Difference{Drover: lines(ours), RabbitMQ: lines(theirs), after: s, ours: first(ours), theirs: first(theirs)}
	d.Kind = s.Verb + ": " + contrast(d.ours, d.theirs)
	return d
}

// contrast names what differs between two events.
func contrast(a, b event) string {
	if a.kind == b.kind && a.stream != b.stream {
		return a.kind + " elsewhere"
	}
	if a.kind != b.kind {
		return a.kind + " against " + b.kind
	}
	var names []string
	for _, e := range []event{a, b} {
		for _, name := range slices.Concat(slices.Collect(maps.Keys(e.fields)), slices.Collect(maps.Keys(e.headers))) {
			if show(a.fields[name]) != show(b.fields[name]) || show(a.headers[name]) != show(b.headers[name]) {
				names = append(names, name)
			}
		}
	}
	if slices.Sort(names); slices.Contains(names, "body") {
		names = []string{"body"}
	}
	return a.kind + " with another " + strings.Join(slices.Compact(names), ", ")
}

func lines(events []event) (all []string) {
	for _, e := range events {
		all = append(all, strings.TrimSpace(e.String()+" "+e.remark))
	}
	return all
}

// tell describes a step in the form of a script, with what followed from it as comments.
func (g *game) tell(s Step, d *Difference) string {
	var text strings.Builder
	fmt.Fprintln(&text, s)
	comment := func(who string, lines []string) {
		for _, line := range lines {
			fmt.Fprintf(&text, "#   %s%s\n", who, line)
		}
	}
	if d != nil {
		comment("Drover:   ", d.Drover)
		comment("RabbitMQ: ", d.RabbitMQ)
	} else {
		comment("", lines(slices.DeleteFunc(slices.Clone(g.rabbit.events), event.isRoutine)))
	}
	return text.String()
}

func (e event) isRoutine() bool {
	return strings.HasSuffix(e.kind, "Ok") || e.kind == "confirmed" || e.fields["succeeded"] == true
}
