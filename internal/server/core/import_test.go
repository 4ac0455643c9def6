package core

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/server/admin/imports"
)

var errImportStopped = errors.New("stopped")

// load imports d through a node. before may stop it ahead of a command.
func (r *rig) load(via *machine, d meta.Definitions, before func(meta.Command) error) error {
	_, err := imports.Run(imports.Cluster{
		Version: via.ActiveVersion(),
		Catalog: func() (*meta.Definitions, error) {
			return attempt(r, via, func(done func(*meta.Definitions, error)) { via.Feed.Definitions(true, done) })
		},
		Do: func(cmd meta.Command) (meta.Result, error) {
			if err := before(cmd); err != nil {
				return meta.Result{}, err
			}
			return attempt(r, via, func(done func(meta.Result, error)) { via.Feed.Do(cmd, done) })
		},
	}, imports.File{Definitions: d})
	return err
}

func undisturbed(meta.Command) error { return nil }

func stopAtCommit(cmd meta.Command) error {
	if _, commits := cmd.(meta.CommitImport); commits {
		return errImportStopped
	}
	return nil
}

func (r *rig) settingsOf(via *machine, name string) queue.Settings {
	return call(r, via, func(done func(*meta.Queue, error)) { via.Feed.LookupFresh("/", name, done) }).Settings
}

func (r *rig) expectHeld(via *machine, isHeld bool) {
	r.Helper()
	status := call(r, via, via.Feed.Status)
	warns := slices.ContainsFunc(status.Warnings, func(w health.Warning) bool {
		return w.Code == health.ImportUnfinished && strings.Contains(w.Message, meta.HoldAdvice)
	})
	if warns != isHeld || isHeld && fmt.Sprint(status.Health) == "ok" {
		r.Errorf("health is %v, and the warnings are %v", status.Health, status.Warnings)
	}
}

func (r *rig) expectReady(via *machine, q *meta.Queue, want int) {
	r.Helper()
	if stats := call(r, via, r.client(via, q).queue.Stats); stats.Ready != want {
		r.Errorf("%s has %d messages, want %d", q.Name, stats.Ready, want)
	}
}

func (r *rig) changeMetadataLeader() {
	leader := r.metadataLeader()
	r.crash(leader)
	r.RunFor(5 * time.Second)
	r.start(leader)
	r.RunFor(10 * time.Second)
}

// The queue "q" is down, and is to take the letters of "source" once its own limit has been raised.
func TestAHoldWaitsForAQueueThatIsDownAndThenEndsByItself(t *testing.T) {
	eachSeed(t, 9, func(r *rig) {
		q, via, copies := r.limitedQueue(amqp.Table{"max-length": int32(1)})
		r.crash(copies[:2]...)
		r.RunFor(5 * time.Second)
		source := r.declare(via, "source")
		r.client(via, source).publish("a", "b", "c")
		sheds := amqp.Table{"max-length": int32(0), "dead-letter-exchange": "", "dead-letter-routing-key": "q"}
		file := meta.Definitions{Policies: []meta.Policy{policyForQ(amqp.Table{"max-length": int32(9)}).Policy, {VHost: "/", Name: "sheds", Pattern: "^source$", Definition: sheds}}}
		for range 2 {
			if err := r.load(via, file, undisturbed); meta.KindOf(err) != meta.Incomplete || !strings.Contains(err.Error(), "'q'") {
				r.Fatalf("the import ends with %v", err)
			}
			r.changeMetadataLeader()
			r.expectHeld(via, true)
			if r.settingsOf(via, "source").MaxLength.Set || r.settingsOf(via, "q").MaxLength != queue.LimitOf(9) {
				r.Fatalf("the queues have %+v and %+v", r.settingsOf(via, "source"), r.settingsOf(via, "q"))
			}
		}
		r.start(copies[:2]...)
		r.converge(via)
		r.expectHeld(via, false)
		r.RunFor(10 * time.Second)
		r.expectReady(via, q, 3)
	})
}

func TestAnImportThatChangesNothingWaitsForNoQueue(t *testing.T) {
	eachSeed(t, 9, func(r *rig) {
		_, via, copies := r.limitedQueue(amqp.Table{"max-length": int32(1)})
		r.crash(copies[:2]...)
		r.RunFor(5 * time.Second)
		backup := meta.Definitions{Policies: []meta.Policy{policyForQ(amqp.Table{"max-length": int32(1)}).Policy}, Queues: []*meta.Queue{{VHost: "/", Name: "q", Durable: true}}}
		r.must(r.load(via, backup, undisturbed))
	})
}

func TestAnImportGoesOnThroughChangesOfTheMetadatasLeader(t *testing.T) {
	eachSeed(t, 9, func(r *rig) {
		_, _, copies := r.limitedQueue(amqp.Table{"max-length": int32(9)})
		file := meta.Definitions{
			Policies: []meta.Policy{policyForQ(amqp.Table{"max-length": int32(1)}).Policy, {VHost: "/", Name: "ttl", Pattern: "^new$", Definition: amqp.Table{"message-ttl": int32(5)}}},
			Queues:   []*meta.Queue{{VHost: "/", Name: "new", Durable: true}},
		}
		via := copies[0]
		r.must(r.load(via, file, func(cmd meta.Command) error {
			if r.changeMetadataLeader(); stopAtCommit(cmd) != nil && (r.settingsOf(via, "q").MaxLength.N != 9 || r.settingsOf(via, "new").MessageTTLMillis.N != 5) {
				r.Errorf("before the commit the queues have %+v and %+v", r.settingsOf(via, "q"), r.settingsOf(via, "new"))
			}
			return nil
		}))
		if r.expectHeld(via, false); r.settingsOf(via, "q").MaxLength.N != 1 || r.settingsOf(via, "new").MessageTTLMillis.N != 5 {
			r.Errorf("the queues have %+v and %+v", r.settingsOf(via, "q"), r.settingsOf(via, "new"))
		}
	})
}

func TestAPolicyThatIsSetDuringAHoldSaysSoAndFollowsTheRelease(t *testing.T) {
	eachSeed(t, 9, func(r *rig) {
		_, via, _ := r.limitedQueue(amqp.Table{"max-length": int32(9)})
		file := meta.Definitions{
			Policies: []meta.Policy{{VHost: "/", Name: "ttl", Pattern: "", Priority: 1, Definition: amqp.Table{"message-ttl": int32(5)}}},
			Queues:   []*meta.Queue{{VHost: "/", Name: "new", Durable: true}},
		}
		if err := r.load(via, file, stopAtCommit); !errors.Is(err, errImportStopped) {
			r.Fatal(err)
		}
		r.expectHeld(via, true)
		for range 2 { // The second time the import is known to have stopped.
			_, err := attempt(r, via, func(done func(meta.Result, error)) { via.Feed.Do(policyForQ(amqp.Table{"max-length": int32(1)}), done) })
			if meta.KindOf(err) != meta.Incomplete || !strings.Contains(err.Error(), meta.HoldAdvice) || r.settingsOf(via, "q").MaxLength.N != 9 {
				r.Errorf("the answer was %v, and the queue has %+v", err, r.settingsOf(via, "q"))
			}
			r.RunFor(time.Minute)
		}
		if _, err := attempt(r, via, func(done func(meta.Result, error)) { via.Feed.Do(meta.DeletePolicy{VHost: "/", Name: "nosuch"}, done) }); meta.KindOf(err) != meta.NotFound {
			r.Errorf("deleting a missing policy gives %v", err)
		}
		r.do(via, meta.ReleaseHold{VHosts: []string{"/"}})
		if r.expectHeld(via, false); r.settingsOf(via, "q").MaxLength.N != 1 || r.settingsOf(via, "new").MessageTTLMillis.Set {
			r.Errorf("the queues have %+v and %+v", r.settingsOf(via, "q"), r.settingsOf(via, "new"))
		}
	})
}

// The new queue sheds all that it is given. The import stops before its exchange exists, or among that one's bindings.
func TestDeadLettersWaitForTheRoutesOfAnImportThatHasStopped(t *testing.T) {
	for _, commands := range []int{2, 3} {
		eachSeed(t, 3, func(r *rig) {
			via := r.nodes[0]
			early, late := r.declare(via, "early"), r.declare(via, "late")
			file := meta.Definitions{
				Queues:    []*meta.Queue{{VHost: "/", Name: "new", Durable: true, Args: amqp.Table{"x-max-length": int32(0), "x-dead-letter-exchange": "spill"}}},
				Exchanges: []meta.Exchange{{VHost: "/", Name: "spill", Type: "fanout", Durable: true}},
			}
			for i := range 600 {
				file.Bindings = append(file.Bindings, meta.Binding{VHost: "/", Source: "spill", Destination: []string{"early", "late"}[i/599], Key: fmt.Sprint(i)})
			}
			left := commands
			_ = r.load(via, file, func(meta.Command) error {
				if left--; left < 0 {
					return errImportStopped
				}
				return nil
			})
			r.client(via, r.declare(via, "new")).publish("a", "b")
			r.RunFor(time.Minute)
			r.must(r.load(via, file, undisturbed))
			r.RunFor(time.Minute)
			r.expectReady(via, early, 2)
			r.expectReady(via, late, 2)
		})
	}
}

// The new queue sheds all that it is given into "q", which is full until the import has raised its limit.
func TestDeadLettersEvictNothingFromAQueueWhoseLimitAnImportRaises(t *testing.T) {
	eachSeed(t, 9, func(r *rig) {
		q, via, _ := r.limitedQueue(amqp.Table{"max-length": int32(2)})
		r.client(via, q).publish("a", "b")
		sheds := amqp.Table{"x-max-length": int32(0), "x-dead-letter-exchange": "", "x-dead-letter-routing-key": "q"}
		file := meta.Definitions{
			Policies: []meta.Policy{policyForQ(amqp.Table{"max-length": int32(9)}).Policy},
			Queues:   []*meta.Queue{{VHost: "/", Name: "new", Durable: true, Args: sheds}},
		}
		if err := r.load(via, file, stopAtCommit); !errors.Is(err, errImportStopped) {
			r.Fatal(err)
		}
		r.client(via, r.declare(via, "new")).publish("c", "d", "e")
		r.RunFor(time.Minute)
		r.must(r.load(via, file, undisturbed))
		r.RunFor(time.Minute)
		r.expectReady(via, q, 5)
	})
}
