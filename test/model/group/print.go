package group

import (
	"fmt"
	"strings"
)

// View is all that one node has, on its disk and in its memory.
type View struct {
	replica
	digest digest
}

// View returns what n has.
func (m *Model) View(n Node) View {
	v := View{m.replicas[n], m.rejoiner.state(m.replicas[n].rejoin).digest}
	v.rejoin = 0 // The digest stands for it, and is the same in every search.
	return v
}

// String describes the state that the model is in, with a line for each node.
func (m *Model) String() string {
	var b strings.Builder
	for n := range m.nodes {
		r := &m.replicas[n]
		if r.presence != present {
			fmt.Fprintf(&b, "%v: %s\n", n, [...]string{missing: "missing", erased: "erased", emptied: "emptied"}[r.presence])
			continue
		}
		state := m.rejoinOf(n)
		fmt.Fprintf(&b, "%v: %v %s in term %v, log %v, %d applied, voters %v", n, state.Status(),
			[...]string{"follower", "candidate", "leader"}[r.role], r.term, r.log, r.applied(), m.configOf(n).voters)
		if r.fills() {
			fmt.Fprintf(&b, ", filling %b", r.holes)
		}
		if awaited := setOf(state.Awaited()); awaited != 0 {
			fmt.Fprint(&b, ", awaits ", awaited)
		}
		b.WriteByte('\n')
	}
	return b.String()
}

func (s set) String() (names string) {
	for n := range s.all() {
		names += n.String()
	}
	return names
}

func (t term) String() string {
	return when(t.era() > 0, fmt.Sprint(t.era(), ".")) + fmt.Sprint(t.within())
}

// String lists the entries' terms, with a star on each change.
func (l log) String() string {
	var terms []string
	for _, e := range l.entries[:l.length] {
		terms = append(terms, e.term.String()+when(e.config != 0, "*"))
	}
	return fmt.Sprint(terms)
}
