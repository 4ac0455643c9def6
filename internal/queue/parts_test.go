package queue

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/base/invariant"
	"github.com/drover-mq/drover/internal/base/version"
)

func init() { invariant.Audits = true }

func pointersIn(t reflect.Type) (n int) {
	switch t.Kind() {
	case reflect.Struct:
		for field := range t.Fields() {
			n += pointersIn(field.Type)
		}
	case reflect.Array:
		n = t.Len() * pointersIn(t.Elem())
	case reflect.Pointer, reflect.Slice, reflect.Map, reflect.Func, reflect.String, reflect.Interface:
		n = 1
	}
	return n
}

// A node has tens of thousands of queues, and the collector follows each pointer.
func TestAnIdleQueueDoesNotGrow(t *testing.T) {
	if q := reflect.TypeFor[Queue](); q.Size() > 1208 || pointersIn(q) > 33 {
		t.Errorf("it has %d bytes and %d pointers", q.Size(), pointersIn(q))
	}
}

func inspectProduct(t *testing.T, visit func(file string, n ast.Node)) {
	files, _ := filepath.Glob("*.go")
	for _, file := range slices.DeleteFunc(files, func(f string) bool { return strings.HasSuffix(f, "_test.go") }) {
		tree, err := parser.ParseFile(token.NewFileSet(), file, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		for n := range ast.Preorder(tree) {
			visit(file, n)
		}
	}
}

// Only the reader of snapshots, which fills all the parts, may have a Queue.
func TestNoPartKnowsTheQueue(t *testing.T) {
	inspectProduct(t, func(file string, n ast.Node) {
		var fields *ast.FieldList
		switch n := n.(type) {
		case *ast.FuncType:
			fields = n.Params
		case *ast.TypeSpec:
			if s, ok := n.Type.(*ast.StructType); ok && n.Name.Name != "messageReader" {
				fields = s.Fields
			}
		}
		if fields == nil {
			return
		}
		for part := range ast.Preorder(fields) {
			if name, ok := part.(*ast.Ident); ok && name.Name == "Queue" {
				t.Errorf("%s passes or keeps a Queue", file)
			}
		}
	})
}

// One run of iota makes them differ. Logs have the bits, so a few are pinned here, and with them all in between.
func TestOptionsAreOneRunOfBits(t *testing.T) {
	var spelledOut []string
	inspectProduct(t, func(file string, n ast.Node) {
		if spec, ok := n.(*ast.ValueSpec); ok && len(spec.Values) > 0 {
			if name, ok := spec.Type.(*ast.Ident); ok && name.Name == "Options" {
				spelledOut = append(spelledOut, file+" "+spec.Names[0].Name)
			}
		}
	})
	if !slices.Equal(spelledOut, []string{"options.go IgnoreUnacked"}) {
		t.Errorf("these have values of their own: %v", spelledOut)
	}
	for bit, want := range map[int]struct {
		Options
		format byte
	}{
		7: {SparesResults, thirdFormat}, 8: {AddsOne, fourthFormat}, 14: {IsLastChance, fourthFormat}, 16: {FromBackup, thirdFormat},
		17: {diedReasonUnit, thirdFormat}, 20: {HadWaited, fourthFormat}, 24: {wasToBeKept, fourthFormat}, 26: {KeepIfStranded, fourthFormat},
		29: {CameLate, fourthFormat}, 30: {Closes, fifthFormat}, 32: {ClientFailed, fifthFormat}, 36: {IsBrought, fifthFormat},
		37: {Widens, sixthFormat},
	} {
		if want.Options != 1<<bit || want.Options.format() != want.format {
			t.Errorf("bit %d is now %#x, of format %d", bit, want.Options, want.Options.format())
		}
	}
}

func TestAnAuditFindsPartsThatDisagree(t *testing.T) {
	for name, upset := range map[string]func(*Queue){
		"bytes":     func(q *Queue) { q.store.bytes++ },
		"loans":     func(q *Queue) { q.store.ready.held++ },
		"lines":     func(q *Queue) { q.store.ready.others.paged++ },
		"keys":      func(q *Queue) { q.store.ready.work.keys.table.add(lane{key: 64}) },
		"end":       func(q *Queue) { q.end.state = Closed },
		"lingering": func(q *Queue) { q.end.abandoned = true },
	} {
		t.Run(name, func(t *testing.T) {
			q := newWorkQueue(t, Settings{}, keyAndRetry)
			q.active = version.Fifth
			q.publish("a", "a")
			q.do(subscribe)
			upset(&q.Queue)
			defer func() {
				if recover() == nil {
					t.Error("the audit has passed")
				}
			}()
			q.audit(0)
		})
	}
}

func TestAKeepHeldLeavesAFrozenStateAlone(t *testing.T) {
	q := newWorkQueue(t, Settings{AutoDelete: true}, WorkRules{})
	q.active = version.Fifth
	q.publish("a")
	q.do(subscribe)
	want, _, _ := q.Freeze().Encode()
	frozen := q.Freeze()
	q.do(Command{Verb: KeepHeld, Data: AppendDelivery(nil, 0, 1)})
	if got, _, _ := frozen.Encode(); !slices.Equal(got, want) {
		t.Error("the snapshot has the mark of a later entry")
	}
}

func TestKeysAlone(t *testing.T) {
	const key = tagMarks + 1
	k, now := keys{sweepMillis: Never}, ttlClock{nowMillis: 1}
	k.table.add(lane{key: key})
	for i, expires := range []int64{5, 0} {
		m := Message{source: uint64(i), tag: key, expiresMillis: expires}
		position, _ := k.makeRoom(now, &m)
		k.park(position, m)
	}
	var expired []uint64
	k.sweep(ttlClock{nowMillis: k.sweepMillis}, func(m Message) { expired = append(expired, m.source) })
	position, _ := k.release(key)
	if next, _, ok := k.pass(now, position); !ok || next.source != 1 || next.tag != key|ownsKey || !slices.Equal(expired, []uint64{0}) || k.isFree(key, 1) {
		t.Fatalf("%v have expired, and the key went to %+v", expired, next)
	}
	position, _ = k.release(key)
	if _, _, ok := k.pass(now, position); ok || !k.isFree(key, 0) {
		t.Error("the key stays busy")
	}
}

func TestPausesAlone(t *testing.T) {
	var p pauses
	e := &env{nowMillis: 100, settings: Settings{Work: WorkOf(keyAndRetry)}}
	for _, millis := range []int64{900, 50, 4000} {
		p.add(e, Message{source: uint64(millis)}, millis)
	}
	for _, millis := range []int64{50, 900, 4000} {
		if due := p.due.atMillis; due != 101+millis || p.take(e, p.due).source != uint64(millis) {
			t.Fatalf("the pause of %d ms ends at %d", millis, due)
		}
	}
}

func TestAnInboxAlone(t *testing.T) {
	var in Inbox
	offer := func(count, number uint64, code Code) Code {
		r, verdict := in.judge(&Stamp{Source: 1, Round: Round{1, count}, Number: number}, false)
		if r == nil {
			return verdict.Code
		}
		r.record(code, false)
		return code
	}
	got := []Code{offer(2, 2, OK), offer(2, 1, OK), offer(2, 1, Full), offer(2, 2, Full), offer(2, 2, OK), offer(1, 1, OK), offer(3, 1, OK)}
	if want := []Code{Early, OK, OK, Full, Full, Outdated, OK}; !slices.Equal(got, want) {
		t.Errorf("the verdicts are %v, and not %v", got, want)
	}
}
