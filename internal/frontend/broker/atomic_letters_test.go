package broker

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
)

// pauseLetters begins an import that makes all dead letters wait.
func (r *rig) pauseLetters() {
	begun, err := r.apply(meta.BeginImport{Claims: []meta.Claim{{VHost: "/", File: "f"}}})
	if err == nil {
		_, err = r.apply(meta.Import{Ticket: begun.Ticket, PausesLetters: []string{"/"}})
	}
	if err != nil {
		r.t.Fatal(err)
	}
}

func TestAnImportThatPausesDeadLettersLetsCommitsThrough(t *testing.T) {
	r := newRig(t)
	a := newBiller(r, nil, "1")
	r.pauseLetters()
	a.bill("out")
	if answer := a.beginCommit(); answer() != "ok" {
		t.Errorf("the answer is %q", answer())
	}
	r.wantQueue("out", "1")
}

func TestCommitsPassDeadLettersThatCannotBeRoutedYet(t *testing.T) {
	for name, hinder := range map[string]func(r *rig, on bool){
		"no metadata": func(r *rig, on bool) {
			r.nodes[0].cut = on
			clear(r.nodes[0].routes)
		},
		"an import": func(r *rig, on bool) {
			if on {
				r.pauseLetters()
			} else {
				clear(r.state.Holds)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			a := newBiller(r, amqp.Table{"x-dead-letter-exchange": "amq.fanout"}, "1", "2", "3", "4", "5", "6")
			a.durable("dead", nil)
			a.ok(a.bind(Binding{Source: "amq.fanout", Destination: "dead"}))
			hinder(r, true)
			for i := range 3 {
				a.Settle(a.mustGet("in", false).Tag, false, Reject)
				a.do(a.TxCommit)
				a.bill("out")
				if answer := a.beginCommit(); answer() != "ok" {
					t.Fatalf("commit %d: the answer is %q", i, answer())
				}
			}
			if results, dead := a.durable("out", nil).Messages, a.durable("dead", nil).Messages; results != 3 || dead != 0 {
				t.Errorf("%d results and %d dead letters have arrived", results, dead)
			}
			in := r.groups[r.record("in").Group]
			in.term = 2 // The next leader has only the stored plan.
			in.machine.LeaderChanged()
			hinder(r, false)
			r.world.RunFor(time.Minute)
			r.wantQueue("dead", "1", "3", "5")
			r.wantQueue("out", "2", "4", "6")
			if left := r.storedBytes(); left != 0 {
				t.Errorf("%d bytes are left", left)
			}
		})
	}
}

// The second commit's result is freed from memory during the outage, and must be read again.
func TestResultsCatchUpAfterAnOutageWhileADeadLetterWaitsForTheMetadata(t *testing.T) {
	r := newRig(t)
	args := amqp.Table{"x-dead-letter-exchange": "amq.fanout"}
	a, b := newBiller(r, args, "1", "2", "3"), newBiller(r, args)
	a.Settle(a.mustGet("in", false).Tag, false, Reject)
	a.bill("out")
	b.bill(slices.Repeat([]string{"out"}, 1500)...)
	r.nodes[0].cut = true
	clear(r.nodes[0].routes)
	resumeIn := r.stall("in")
	first, second := a.beginCommit(), b.beginCommit()
	resumeOut := r.stall("out")
	resumeIn()
	r.world.RunFor(3 * time.Second)
	resumeOut()
	if r.settle(); first() != "ok" || second() != "ok" || a.durable("out", nil).Messages != 1501 {
		t.Errorf("the answers are %q and %q", first(), second())
	}
}

func TestASourceFreesItsResultsBehindADeadLetterThatIsStuck(t *testing.T) {
	r := newRig(t)
	r.connect(0).durable("dead", amqp.Table{"x-max-length": 0, "x-overflow": "reject-publish"})
	jobs := slices.Repeat([]string{strings.Repeat("x", 1000)}, 50)
	a := newBiller(r, amqp.Table{"x-dead-letter-exchange": "", "x-dead-letter-routing-key": "dead"}, jobs...)
	a.Settle(a.mustGet("in", false).Tag, false, Reject)
	for range jobs[1:] {
		a.bill("out")
		a.do(a.TxCommit)
		a.mustGet("out", true)
	}
	if r.settle(); r.storedBytes() > 5000 {
		t.Errorf("the source still stores %d bytes for one dead letter", r.storedBytes())
	}
}

func TestAnAutoDeleteSourceEndsOnceItsResultsHaveLeft(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.mustDeclare(QueueDeclare{Name: "in", Durable: true, AutoDelete: true})
	a.durable("out", nil)
	a.ok(a.consume(Consume{Queue: "in", Tag: "c"}))
	r.connect(0).send("", "in", "1")
	r.settle()
	a.do(a.TxSelect)
	a.send("", "out", "1")
	a.Settle(a.deliveries[0].Tag, false, Ack)
	resume, in := a.commitIntoAnOutage(), r.groups[r.record("in").Group]
	a.conn.Close(nil)
	if r.world.RunFor(time.Minute); in.replay().Sealed() {
		t.Fatal("it has ended with its result")
	}
	resume()
	if r.world.RunFor(10 * time.Second); !in.replay().Sealed() {
		t.Error("it has not ended")
	}
	r.wantQueue("out", "1")
}

// commitIntoAnOutage stalls the queue "out" once that has vetted the commit.
func (a *app) commitIntoAnOutage() (resume func()) {
	resumeIn := a.r.stall("in")
	a.beginCommit()
	resume = a.r.stall("out")
	resumeIn()
	a.r.settle()
	return resume
}

func TestACommitFailsIfASalvageGivesUpItsResultWhileItWaits(t *testing.T) {
	r := newRig(t)
	a := newBiller(r, nil, "1", "2")
	a.bill("out")
	resumeIn, in := r.stall("in"), r.groups[r.record("in").Group]
	answer, first := a.beginCommit(), uint64(len(in.log))
	resumeOut := r.stall("out")
	resumeIn()
	r.settle()
	loss := new(queue.Loss)
	for index := first; index <= uint64(len(in.log)); index++ {
		loss.Entries = append(loss.Entries, index)
	}
	_ = in.Propose(queue.EncodeEntry(0, []queue.Op{{Kind: queue.GiveUp, Loss: loss}}))
	if r.settle(); !strings.Contains(answer(), "partial tx completion") {
		t.Errorf("the answer is %q", answer())
	}

	resumeOut()
	next := r.connect(1)
	next.do(next.TxSelect)
	next.bill("out")
	if answer := next.beginCommit(); answer() != "ok" {
		t.Errorf("the answer to a later commit is %q", answer())
	}
}
