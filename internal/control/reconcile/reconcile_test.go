package reconcile

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/member"
)

// nodeSet has a bit for each node.
type nodeSet uint32

func (s nodeSet) has(n ident.Node) bool { return s&(1<<n) != 0 }
func (s *nodeSet) add(n ident.Node)     { *s |= 1 << n }

// world is a group in a cluster where nothing happens but its steps.
type world struct {
	config     member.Config
	leader     ident.Replica
	desired    []ident.Node
	generation uint64

	dead, silent, mayNotLead nodeSet
	racks                    map[ident.Node]string
	lost                     uint32 // a bit for each replica
	erased                   uint32 // likewise, of those whose loss the leader has not been told
}

func (w *world) health(m member.Member) Health {
	lost := w.lost&(1<<m.Replica) != 0
	return Health{Live: !w.dead.has(m.Node), Ready: !lost && w.erased&(1<<m.Replica) == 0 && !(w.dead | w.silent).has(m.Node), Lost: lost, Rack: w.racks[m.Node]}
}

func (w *world) view() View {
	v := View{Config: w.config, Leader: w.leader, Desired: w.desired, Generation: w.generation}
	v.Live = func(n ident.Node) bool { return !w.dead.has(n) }
	v.MayLead = func(n ident.Node) bool { return !w.mayNotLead.has(n) }
	v.Health = make([]Health, len(w.config.Members))
	for i, m := range w.config.Members {
		v.Health[i] = w.health(m)
	}
	return v
}

func (w *world) apply(s Step) (err error) {
	if s.Action == Transfer {
		w.leader = s.To
	} else {
		w.config, err = w.config.Apply(s.Change)
	}
	return err
}

func node(letter byte) ident.Node { return ident.Node(letter|0x20-'a') + 1 }
func letter(n ident.Node) string  { return string(rune('A' + n - 1)) }

// parse reads members (voters in capitals, learners in lower case, the leader
// first), the desired nodes, and conditions such as "dead=BC".
func parse(members, desired, conditions string) *world {
	w := &world{config: member.Config{Version: 1, Generation: 1, NextReplica: 1}, leader: 1, generation: 2}
	for _, c := range []byte(members) {
		w.config.Members = append(w.config.Members, member.Member{Replica: w.config.NextReplica, Node: node(c), Voter: c < 'a'})
		w.config.NextReplica++
	}
	for _, c := range []byte(desired) {
		w.desired = append(w.desired, node(c))
	}
	for condition := range strings.FieldsSeq(conditions) {
		name, nodes, _ := strings.Cut(condition, "=")
		for _, c := range []byte(nodes) {
			if name == "lost" {
				w.lost |= 2 << strings.IndexByte(members, c)
			} else if name == "erased" {
				w.erased |= 2 << strings.IndexByte(members, c)
			} else {
				map[string]*nodeSet{"dead": &w.dead, "silent": &w.silent, "noLead": &w.mayNotLead}[name].add(node(c))
			}
		}
	}
	return w
}

func TestMoves(t *testing.T) {
	ops := map[member.Op]string{member.AddLearner: "add ", member.Promote: "promote ", member.Demote: "demote ", member.Remove: "remove "}
	for _, c := range []struct {
		name, members, desired, conditions, steps string
		waits                                     Reason
	}{
		{"nobody dead", "ABC", "ABD", "", "add D, demote C for D, promote D, remove C", 0},
		{"the leaver is dead", "ABC", "ABD", "dead=C", "add D, demote C for D, promote D, remove C", 0},
		{"a dead leaver stays until its replacement is ready", "ABC", "ABD", "dead=C silent=D", "add D", CatchingUp},
		{"a stayer is dead", "ABC", "ABD", "dead=B", "add D", MemberDown},
		{"and is replaced first", "ABCd", "ADE", "dead=B", "demote B for D, promote D, remove B, add E, demote C for E, promote E, remove C", 0},
		{"the target dies as a learner", "ABCd", "ABD", "dead=D", "", TargetDown},
		{"and another is picked", "ABCd", "ABE", "dead=D", "remove D, add E, demote C for E, promote E, remove C", 0},
		{"the target dies as a voter", "ABCD", "ABD", "dead=D", "demote D", TargetDown},
		{"the target falls silent as a voter", "ABCD", "ABD", "silent=D", "", Unconfirmed},
		{"a slow stayer holds nothing up", "ABC", "ABD", "silent=B", "add D, demote C for D, promote D, remove C", 0},
		{"a slow leaver holds nothing up", "ABC", "ABD", "silent=C", "add D, demote C for D, promote D, remove C", 0},
		{"two of three are dead", "ABCd", "ABD", "dead=BC", "", NoMajority},
		{"two of three are silent", "ABCd", "ABD", "silent=BC", "", Unconfirmed},
		{"the leader leaves", "ABC", "DBC", "", "add D, demote A for D, lead D, promote D, remove A", 0},
		{"all three leave", "ABCdef", "FED", "", "regroup DEF, lead F, regroup DEF, remove A, remove B, remove C", 0},
		{"two wait for each other", "ABCde", "ADE", "silent=E", "", CatchingUp},
		{"but not for a dead one", "ABCde", "ADE", "dead=E", "demote B for D, promote D, remove B", TargetDown},
		{"nor while a leaver is dead", "ABCde", "ADE", "dead=C silent=E", "demote C for D, promote D, remove C", CatchingUp},
		{"one of five leaves", "ABCDE", "ABCDF", "", "add F, demote E for F, promote F, remove E", 0},
		{"one of five is dead", "ABCDE", "ABCDF", "dead=E", "add F, demote E for F, promote F, remove E", 0},
		{"one copy moves", "A", "B", "noLead=B", "add B, promote B, lead B, demote A, remove A", 0},
		{"one grows to three", "A", "ABC", "", "add B, add C, regroup ABC, regroup ABC", 0},
		{"but does not rest at two", "A", "ABC", "dead=C", "add B", TargetDown},
		{"five shrink to three", "ABCDE", "ABC", "", "regroup ABC, regroup ABC, remove D, remove E", 0},
		{"but not onto a dead one", "ABCDE", "ABC", "dead=C", "", MemberDown},
		{"a lost copy returns to its node", "ABC", "ABC", "lost=B", "add B, demote B for B, promote B, remove B", 0},
		{"a new leader infers the loss", "ABCb", "ABC", "erased=B", "demote B for B, promote B, remove B", 0},
		{"a lost copy is back on an old disk", "ABCb", "ABC", "erased=b", "remove B", 0},
		{"a drain is undone", "ABCD", "ABC", "", "demote D, remove D", 0},
		{"only the generation differs", "ABC", "ABC", "", "adopt", 0},
		{"another leader is preferred", "ABC", "BAC", "", "adopt, lead B", 0},
		{"but may not lead", "ABC", "BAC", "noLead=B", "adopt", 0},
		{"the leader may not lead", "ABC", "ABC", "noLead=AB", "adopt, lead C", 0},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := parse(c.members, c.desired, c.conditions)
			var steps []string
			s := Next(w.view())
			for ; (s.Action == Change || s.Action == Transfer) && len(steps) < 20; s = Next(w.view()) {
				switch {
				case s.Action == Transfer:
					steps = append(steps, "lead "+letter(s.Node))
				case s.Change.Op == member.Adopt:
					steps = append(steps, "adopt")
				case s.Change.Op == member.Regroup:
					step := "regroup "
					for i, m := range w.config.Members {
						step += strings.Repeat(letter(m.Node), count(s.Change.Voters.Has(i)))
					}
					steps = append(steps, step)
				case s.Change.Successor != 0:
					successor, _ := w.config.Find(s.Change.Successor)
					steps = append(steps, "demote "+letter(s.Node)+" for "+letter(successor.Node))
				default:
					steps = append(steps, ops[s.Change.Op]+letter(s.Node))
				}
				if err := w.apply(s); err != nil {
					t.Fatal(err)
				}
			}
			if got := strings.Join(steps, ", "); got != c.steps || s.Reason != c.waits || Settled(w.view()) != (c.waits == 0) {
				t.Errorf("got  %s; %v\nwant %s; %v", got, s, c.steps, c.waits)
			}
		})
	}
}

func TestStalePlacementIsNotActedOn(t *testing.T) {
	w := parse("ABC", "ABD", "")
	w.config.Generation = w.generation + 1
	if s := Next(w.view()); s.Reason != StalePlacement {
		t.Errorf("got %v", s)
	}
}

func TestLiveCopies(t *testing.T) {
	if n := LiveCopies(parse("ABCDEf", "ABC", "dead=B lost=C silent=D").view()); n != 3 {
		t.Errorf("got %d", n)
	}
}

func TestEveryReasonIsExplained(t *testing.T) {
	var seen []string
	for r := CatchingUp; r <= Halted; r++ {
		if r.String() == "" || r.Remedy() == "" || slices.Contains(seen, r.String()) {
			t.Errorf("reason %d: %q, %q", r, r, r.Remedy())
		}
		seen = append(seen, r.String())
	}
	if fmt.Sprint(Reason(0)) != "" || fmt.Sprint(Reason(200)) == "" {
		t.Error("none must be empty, and an unknown reason must not")
	}
}
