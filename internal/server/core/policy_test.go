package core

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/control/meta"
)

func policyForQ(definition amqp.Table) meta.PutPolicy {
	return meta.PutPolicy{Policy: meta.Policy{VHost: "/", Name: "p", Pattern: "^q$", Definition: definition}}
}

// limitedQueue returns a queue with a policy, a metadata voter without a copy of it, and its copies, the leader's first.
func (r *rig) limitedQueue(definition amqp.Table) (q *meta.Queue, via *machine, copies []*machine) {
	voters, _ := r.keepQueuesOff()
	r.do(voters[0], policyForQ(definition))
	q = r.declare(voters[0], "q")
	r.RunFor(2 * time.Second)
	copies, _ = r.holders(q.Group)
	leader := slices.IndexFunc(copies, func(n *machine) bool { return n.Raft.Replica(q.Group).Leading() })
	copies[0], copies[leader] = copies[leader], copies[0]
	return q, voters[0], copies
}

// expectUnconfirmed requires a command to be answered in time, and with the name of the queue "q".
func (r *rig) expectUnconfirmed(via *machine, cmd meta.Command) {
	r.Helper()
	began := r.Now()
	_, err := attempt(r, via, func(done func(meta.Result, error)) { via.Feed.Do(cmd, done) })
	if took := r.Now() - began; meta.KindOf(err) != meta.Incomplete || !strings.Contains(err.Error(), "'q'") || took > 6*time.Second {
		r.Errorf("after %v, the answer was: %v", took, err)
	}
}

func TestALiftedLimitIsOutOfForceWhenTheCommandIsAnswered(t *testing.T) {
	eachSeed(t, 9, func(r *rig) {
		q, via, copies := r.limitedQueue(amqp.Table{"max-length": int32(1)})
		c, leader, lose := r.client(copies[0], q), r.metadataLeader(), r.net.Lose
		deafUntil := r.Now() + 400*time.Millisecond
		r.net.Lose = func(from, to string) bool {
			return lose(from, to) || from == leader.name && to == copies[0].name && r.Now() < deafUntil
		}
		r.do(via, meta.DeletePolicy{VHost: "/", Name: "p"})
		c.publish("a", "b", "c")
		c.consume()
		c.expect("a", "b", "c")
	})
}

func TestAPolicyCommandNamesTheQueuesThatLackAMajority(t *testing.T) {
	eachSeed(t, 9, func(r *rig) {
		_, via, copies := r.limitedQueue(amqp.Table{"max-length": int32(1)})
		r.crash(copies[:2]...)
		moved := meta.PutPolicy{Policy: meta.Policy{VHost: "/", Name: "p", Pattern: "^other$", Definition: amqp.Table{"max-length": int32(1)}}}
		r.expectUnconfirmed(via, moved)
		r.expectUnconfirmed(via, moved)
		unrelated := moved
		unrelated.Policy.Name = "unrelated"
		r.do(via, unrelated)

		leader := r.metadataLeader()
		r.crash(leader)
		r.RunFor(5 * time.Second)
		r.start(leader)
		r.RunFor(10 * time.Second)
		r.expectUnconfirmed(via, moved)
		r.start(copies[:2]...)
		r.converge(via)
		r.do(via, moved)
	})
}

func TestARepeatedDeleteOfAPolicyWaitsForTheSameQueues(t *testing.T) {
	eachSeed(t, 9, func(r *rig) {
		_, via, copies := r.limitedQueue(amqp.Table{"max-length": int32(1)})
		expectNotFound := func(cmd meta.Command) {
			r.Helper()
			if _, err := attempt(r, via, func(done func(meta.Result, error)) { via.Feed.Do(cmd, done) }); meta.KindOf(err) != meta.NotFound {
				r.Errorf("%+v got %v", cmd, err)
			}
		}
		r.crash(copies[:2]...)
		lift := meta.DeletePolicy{VHost: "/", Name: "p"}
		r.expectUnconfirmed(via, lift)
		r.expectUnconfirmed(via, lift)
		expectNotFound(meta.DeletePolicy{VHost: "/", Name: "unrelated"})
		expectNotFound(meta.DeletePolicy{VHost: "missing", Name: "p"})
		r.start(copies[:2]...)
		r.converge(via)
		expectNotFound(lift)
	})
}

func TestANewLeaderWaitsForNoQueueThatAPolicyNeverConcerned(t *testing.T) {
	eachSeed(t, 9, func(r *rig) {
		_, via, copies := r.limitedQueue(amqp.Table{"max-length": int32(1)})
		r.do(via, policyForQ(amqp.Table{"max-length": int32(2)}))
		r.crash(copies...)
		lift := meta.DeletePolicy{VHost: "/", Name: "p"}
		r.expectUnconfirmed(via, lift)
		leader := r.metadataLeader()
		r.crash(leader)
		r.RunFor(5 * time.Second)
		r.start(leader)
		r.RunFor(10 * time.Second)
		r.do(via, meta.PutPolicy{Policy: meta.Policy{VHost: "/", Name: "unrelated", Pattern: "^other$", Definition: amqp.Table{"max-length": int32(1)}}})
		r.expectUnconfirmed(via, lift)
	})
}

func TestAPolicyCommandDoesNotVouchForTheTemporaryQueueOfADeadNode(t *testing.T) {
	for name, silent := range map[string]bool{"its process has ended": false, "it is silent": true} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 3, func(r *rig) {
				via := r.metadataLeader()
				away := except(r.nodes, via)[0]
				r.do(via, policyForQ(amqp.Table{"max-length": int32(1)}))
				q := r.lodge(away, "q", via)
				r.client(via, q).publish("a")
				raise := policyForQ(amqp.Table{"max-length": int32(9)})
				if silent {
					away.loop.Pause()
					r.RunFor(5 * time.Second)
					r.expectUnconfirmed(via, raise) // It may be cut off, and still have clients.
					r.RunFor(20 * time.Second)
					r.expectUnconfirmed(via, raise)
					away.loop.Resume()
				} else {
					r.stop(away)
					r.RunFor(5 * time.Second)
					r.expectUnconfirmed(via, raise) // A firewall refuses connections too.
					r.RunFor(20 * time.Second)
					r.expectUnconfirmed(via, raise)
					r.start(away)
				}
				r.do(via, raise)
				c := r.client(away, q)
				c.publish("b", "c")
				if stats := call(r, away, c.queue.Stats); stats.Ready != 3 {
					r.Errorf("the old limit has left %d messages of 3", stats.Ready)
				}
			})
		})
	}
}

func TestAPolicyCommandWaitsForATemporaryQueueWhoseNodeIsCutOffAndStillServes(t *testing.T) {
	eachSeed(t, 9, func(r *rig) {
		voters, _ := r.keepQueuesOff()
		other := r.declare(voters[0], "other")
		r.converge(voters[0])
		island, _ := r.holders(other.Group)
		r.do(voters[0], policyForQ(amqp.Table{"max-length": int32(1)}))
		r.lodge(island[0], "q", voters[0])
		r.converge(voters[0])
		r.partition(island[:2]...)
		r.expectCutOff(30 * time.Second)
		raise := policyForQ(amqp.Table{"max-length": int32(9)})
		r.expectUnconfirmed(voters[0], raise)
		r.partition()
		r.RunFor(5 * time.Second)
		r.do(voters[0], raise)
	})
}

func TestAQueueTakesUpThePolicyOfItsOutageBeforeItDropsAnything(t *testing.T) {
	ttl := amqp.Table{"message-ttl": int32(10_000)}
	routed := amqp.Table{"message-ttl": int32(10_000), "dead-letter-exchange": "", "dead-letter-routing-key": "dead"}
	for name, c := range map[string]struct {
		before, after amqp.Table
		away          int
		frozen        bool
	}{
		"two copies restart":         {ttl, routed, 2, false},
		"all copies restart":         {ttl, routed, 3, false},
		"two copies are frozen":      {ttl, routed, 2, true},
		"all copies are frozen":      {ttl, routed, 3, true},
		"the exchange is taken away": {routed, ttl, 2, false},
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 9, func(r *rig) {
				q, via, copies := r.limitedQueue(c.before)
				dead, away := r.declare(via, "dead"), copies[:c.away]
				r.client(via, q).publish(stored([]string{"a"})...)
				for _, n := range away {
					if c.frozen {
						n.loop.Pause()
					} else {
						r.crash(n)
					}
				}
				r.expectUnconfirmed(via, policyForQ(c.after))
				r.RunFor(10 * time.Second)
				for _, n := range away {
					if c.frozen {
						n.loop.Resume()
					} else {
						r.start(n)
					}
				}
				r.converge(via)
				r.RunFor(30 * time.Second)
				if stats := call(r, via, r.client(via, dead).queue.Stats); stats.Ready != 1 {
					r.Errorf("%d messages were dead-lettered", stats.Ready)
				}
			})
		})
	}
}

func TestAPolicyCommandSaysThatAnImportsInterimPoliciesOutrankIt(t *testing.T) {
	eachSeed(t, 9, func(r *rig) {
		_, via, _ := r.limitedQueue(amqp.Table{"message-ttl": int32(1000)})
		interim := meta.Policy{VHost: "/", Name: meta.InterimPrefix + "0.queue.q", Pattern: "^q$", Priority: 1, Definition: amqp.Table{"message-ttl": int32(1000)}}
		r.do(via, meta.Import{Definitions: meta.Definitions{Policies: []meta.Policy{interim}}})
		for _, cmd := range []meta.Command{meta.DeletePolicy{VHost: "/", Name: "p"}, policyForQ(amqp.Table{"max-length": int32(9)})} {
			_, err := attempt(r, via, func(done func(meta.Result, error)) { via.Feed.Do(cmd, done) })
			if meta.KindOf(err) != meta.Incomplete || !strings.Contains(err.Error(), meta.HoldAdvice) {
				r.Errorf("the answer to %T was: %v", cmd, err)
			}
		}
		warns := func() bool {
			return slices.ContainsFunc(call(r, via, via.Feed.Status).Warnings, func(w health.Warning) bool { return w.Code == health.ImportUnfinished })
		}
		if !warns() {
			r.Error("the status does not say that an import has not finished")
		}
		r.do(via, meta.DeletePolicy{VHost: "/", Name: interim.Name})
		if r.do(via, policyForQ(amqp.Table{"max-length": int32(9)})); warns() {
			r.Error("the warning outlasts the interim policy")
		}
	})
}

func TestDeletingAMissingPolicyFailsDuringAnImportToo(t *testing.T) {
	eachSeed(t, 9, func(r *rig) {
		_, via, _ := r.limitedQueue(amqp.Table{"message-ttl": int32(1000)})
		interim := meta.Policy{VHost: "/", Name: meta.InterimPrefix + "0.queue.q", Pattern: "^q$", Priority: 1, Definition: amqp.Table{"message-ttl": int32(1000)}}
		r.do(via, meta.Import{Definitions: meta.Definitions{Policies: []meta.Policy{interim}}})
		_, err := attempt(r, via, func(done func(meta.Result, error)) { via.Feed.Do(meta.DeletePolicy{VHost: "/", Name: "nosuch"}, done) })
		if meta.KindOf(err) != meta.NotFound {
			r.Errorf("the answer was: %v", err)
		}
	})
}

func TestAPolicyWaitsForAQueueThatHasMissedAHigherOne(t *testing.T) {
	eachSeed(t, 9, func(r *rig) {
		_, via, copies := r.limitedQueue(amqp.Table{"max-length": int32(1)})
		r.crash(copies[:2]...)
		for i, name := range []string{"higher", "high"} {
			lift := policyForQ(amqp.Table{"max-length": int32(9)})
			lift.Policy.Name, lift.Policy.Priority = name, 9-i
			r.expectUnconfirmed(via, lift)
		}
	})
}

func TestAnAbandonedDeletionOfAVHostSparesItsSuccessor(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		via, isWanted := r.metadataLeader(), true
		apart := except(r.nodes, via)[0]
		r.do(via, meta.PutVHost{Name: "shop"})
		r.partition(apart)
		apart.loop.Post(func() {
			apart.Broker.DeleteVHost(meta.DeleteVHost{Name: "shop"}, func() bool { return isWanted }, func(meta.Result, error) {})
		})
		r.RunFor(2 * time.Second)
		isWanted = false
		r.do(via, meta.DeleteVHost{Name: "shop"})
		r.do(via, meta.PutVHost{Name: "shop"})
		r.partition()
		r.RunFor(10 * time.Second)
		if !slices.Contains(via.Feed.Cluster().VHosts, "shop") {
			r.Error("the new vhost is gone")
		}
	})
}

func TestAQueueKeepsTheRulesThatTheMetadataHasLost(t *testing.T) {
	eachSeed(t, 9, func(r *rig) {
		voters, others := r.keepQueuesOff()
		via := voters[0]
		r.setPolicy(via, amqp.Table{"message-deduplication": true})
		q := r.declare(via, "q")
		r.RunFor(2 * time.Second)
		restore := backUp(voters...)
		r.do(via, meta.DeletePolicy{VHost: "/", Name: "all"})
		r.restoreMetadata(restore, voters)
		r.start(others...)
		r.RunFor(20 * time.Second)

		header := (&amqp.Properties{Headers: amqp.Table{"x-deduplication-header": "7"}}).Encode()
		m, c := string(amqp.NewMessage("", "q", header, []byte("m"))), r.client(via, q)
		c.publish(m, m)
		if ready := call(r, via, c.queue.Stats).Ready; ready != 2 {
			r.Errorf("%d of 2 messages are stored", ready)
		}
	})
}
