package group

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"reflect"
	"sync"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/trust"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/rejoin"
)

// A model's state holds no pointers, so it refers to a real rejoin.State by number.
// The same few calls recur in millions of states, and their results are remembered.

// rejoinID numbers a rejoin.State. Zero is the zero State.
type rejoinID uint32

// rejoinStates is every rejoin.State that a search has met. None is ever changed.
type rejoinStates struct {
	mu   sync.Mutex
	ids  map[digest]rejoinID
	list []*rejoinState
}

type rejoinState struct {
	rejoin.State
	digest digest
}

func newRejoinStates() *rejoinStates {
	all := &rejoinStates{ids: map[digest]rejoinID{}}
	all.intern(rejoin.State{})
	return all
}

func (all *rejoinStates) intern(s rejoin.State) rejoinID {
	_, fence := s.Questions()
	var d digest
	d.add("", reflect.ValueOf(s), fence)
	all.mu.Lock()
	defer all.mu.Unlock()
	id, met := all.ids[d]
	if !met {
		id = rejoinID(len(all.list))
		all.ids[d], all.list = id, append(all.list, &rejoinState{s, d})
	}
	return id
}

// digest is a hash of every field of a rejoin.State. What concerns one member is
// hashed apart and without the member's ID, so that members can trade places.
type digest struct {
	common uint64
	about  [nodesMax]uint64
}

func (d *digest) add(path string, v reflect.Value, fence uint64) {
	switch {
	case v.IsZero():
	case v.Type() == reflect.TypeFor[ident.Replica](), v.Type() == reflect.TypeFor[ident.Node]():
		d.about[nodeOf(ident.Node(v.Uint()))] += maphash.String(seed, path)
	case v.Type() == reflect.TypeFor[member.Member]():
		d.add(path, v.FieldByName("Node"), fence)
	case v.Kind() == reflect.Pointer:
		d.common += maphash.String(seed, path)
		d.add(path, v.Elem(), fence)
	case v.Kind() == reflect.Slice:
		for i := range v.Len() {
			d.add(path, v.Index(i), fence)
		}
	case v.Kind() == reflect.Struct && v.FieldByName("Answer").IsValid():
		d.addAnswer(v, fence)
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			d.add(path+"."+v.Type().Field(i).Name, v.Field(i), fence)
		}
	default:
		d.common += maphash.String(seed, fmt.Sprint(path, v))
	}
}

// addAnswer makes the one exception. Of an answer from before the fence only the sender
// and the configurations still count, and the first of those is known to all.
func (d *digest) addAnswer(heard reflect.Value, fence uint64) {
	field := heard.FieldByName
	text := fmt.Sprint(field("Answer"))
	if field("Term").Uint() < fence && !field("Erased").Bool() {
		isFirst := field("Config").FieldByName("Version").Uint() <= 1 && field("Pending").IsZero()
		text = when(!isFirst, fmt.Sprint(field("Prior"), field("Config"), field("Pending")))
	}
	d.add(text, field("from"), fence)
}

// answer is a rejoin.Answer.
type answer struct {
	level                  trust.Level
	term                   term
	last                   position
	prior, config, pending configID
	erased, attests        bool
	excused                set
}

type method uint8

const (
	start method = iota
	diverge
	hear
	advance
	waive
	askAgain
	stopAsking
	reach
)

// call is a method of rejoin.State with its arguments. Each uses only some of the fields.
type call struct {
	on               rejoinID
	answer           answer // heard, or the replica's own
	method           method
	node             Node
	excused, holders set
	witness          set
	patient          bool
	testaments       [nodesMax]testament
}

type result struct {
	state rejoinID
	term  term // from Advance
}

// rejoiner makes one goroutine's calls to package rejoin.
type rejoiner struct {
	configs  configs
	siblings Siblings
	all      *rejoinStates
	list     []*rejoinState // a prefix of all.list
	results  map[call]result
}

func (j *rejoiner) state(id rejoinID) *rejoinState {
	if int(id) >= len(j.list) {
		j.all.mu.Lock()
		j.list = j.all.list
		j.all.mu.Unlock()
	}
	return j.list[id]
}

// do makes a call on r's state, and returns the term that Advance returned.
func (j *rejoiner) do(r *replica, c call) term {
	c.on = r.rejoin
	res, remembered := j.results[c]
	if !remembered {
		s := j.state(c.on).Clone()
		res.term = termOf(j.invoke(&s, c))
		res.state = j.all.intern(s)
		j.results[c] = res
	}
	r.rejoin = res.state
	return res.term
}

func (j *rejoiner) invoke(s *rejoin.State, c call) (term uint64) {
	switch c.method {
	case start:
		s.Reset(rejoin.Starting)
		s.Start(c.node.Replica(), j.siblings.id(c.node), c.answer.level)
	case diverge:
		s.Reset(rejoin.Diverged)
	case hear:
		from := member.Member{Replica: c.node.Replica(), Node: j.siblings.id(c.node)}
		s.Meet(from)
		s.Hear(from, j.real(c.answer))
	case advance:
		return s.Advance(rejoin.View{
			Witness: cmp.Or(j.siblings.ids(c.witness)...),
			Own:     j.real(c.answer), Excused: j.siblings.ids(c.excused), Testaments: j.realTestaments(c.testaments), Holders: j.siblings.ids(c.holders), Patient: c.patient,
		})
	case waive:
		s.Waive(j.siblings.id(c.node))
	case askAgain:
		s.AskAgain()
	case stopAsking:
		s.StopAsking()
	case reach:
		s.Reach(c.answer.last.real())
	}
	return 0
}

func (j *rejoiner) real(a answer) rejoin.Answer {
	return rejoin.Answer{
		Trust: a.level, Term: a.term.real(), Last: a.last.real(), Erased: a.erased, Attests: a.attests, Excused: j.siblings.ids(a.excused),
		Prior: j.configs[a.prior].Config, Config: j.configs[a.config].Config, Pending: j.configs[a.pending].Config,
	}
}

func (j *rejoiner) realTestaments(testaments [nodesMax]testament) (heeded []rejoin.Testament) {
	for n, t := range testaments {
		if t.heeded {
			heeded = append(heeded, rejoin.Testament{Standing: trust.Standing{By: j.siblings.id(Node(n))}, Term: t.term.real(), Last: t.last.real()})
		}
	}
	return heeded
}

func doubtOf(level trust.Level, excused set) trust.Doubt {
	return trust.Doubt{Level: level, Excused: Siblings{}.ids(excused)}
}

func setOf(nodes []ident.Node) (s set) {
	for _, n := range nodes {
		s |= only(nodeOf(n))
	}
	return s
}
