package broker

import (
	"time"

	"github.com/drover-mq/drover/internal/base/fair"
)

// The caller of Publish pays for a message once. What routing makes of it is known only
// afterwards, and can be a million times more: a walk of many steps, a record for each of
// many queues, a question to the metadata for each of many names. A brake charges that to
// the publisher, and makes its later letters wait in line while it, or its vhost, has too much.

const (
	// legBytes is what one more queue adds to a publish, until that queue has answered.
	legBytes = 512
	// lookupBytes is charged for a question to the metadata. It stands for the leader's work too.
	lookupBytes = 8 << 10
	// lightBytes is what a publisher may hold without waiting behind heavier ones.
	lightBytes = 64 << 10

	// Work is counted in the steps of package routing, and forgiven after workPeriod. So a
	// turn of the loop holds about workStepsMax of it, and one more walk for each vhost.
	workStepsMax = 100_000
	workPeriod   = time.Millisecond
	lightSteps   = 2_000
	// Work of more than costlySteps is forgiven only after costlyStep for each, which is
	// several times what it took. So even a flood of it leaves most turns short.
	costlySteps = 100_000
	costlyStep  = 200 * time.Nanosecond
	// A waiter is granted a deposit, so that room for one does not wake them all. It
	// is returned once the waiter has had its turn, and has been charged for what it did.
	memoryDeposit = lightBytes / 4
	workDeposit   = workStepsMax / 2
	// legSteps is the work of handing a letter to one more queue.
	legSteps = 50
	// keySteps is the work of decoding one key in CC or BCC.
	keySteps = 5
	// Letters that have waited in line are charged for in groups of lineStride, since they go
	// together, in a later turn than the one in which the caller paid for them.
	lineStride = 64
	// freeSteps is the work that the caller's own charge for a publish covers.
	freeSteps = 200
)

// brakes are the accounts that all publishers share.
type brakes struct {
	memory, work *fair.Account
	// addresses is for those of atomic commits. They last until the commit ends, so its letters must not wait for them.
	addresses *fair.Account
	worked    []work // in this workPeriod
}

func newBrakes(memoryBytes int64) brakes {
	light := min(lightBytes, memoryBytes/16)
	return brakes{memory: fair.NewAccount(memoryBytes, light), addresses: fair.NewAccount(memoryBytes, light), work: fair.NewAccount(workStepsMax, lightSteps)}
}

// brake is one publisher's part of the accounts.
type brake struct {
	b            *Broker
	memory, work fair.Holder
	resume       func()

	// engaged is set from when a letter has to wait until resume is called.
	engaged bool
	// passes lets the first letter after a wait go without asking again.
	passes bool
	// prepaidSteps is what is left of its workDeposit, while it has its turn.
	prepaidSteps int64
	// releasedAt is when the last wait ended.
	releasedAt time.Duration
}

func (b *Broker) newBrake(vhost string, resume func()) brake {
	return brake{b: b, memory: b.brakes.memory.Holder(vhost), work: b.brakes.work.Holder(vhost), resume: resume}
}

// allows reports whether a letter may be routed now. If not, resume is called later.
func (k *brake) allows() bool {
	switch {
	case k.passes:
		k.passes = false
		return true
	case k.engaged:
	case !k.memory.Take(0):
		k.engaged = true
		k.memory.Wait(memoryDeposit, func() { k.b.loop.Defer(func() { k.awaitWork(memoryDeposit) }) })
	case k.prepaidSteps == 0 && !k.work.Take(0):
		k.engaged = true
		k.awaitWork(0)
	default:
		return true
	}
	return false
}

// awaitWork is the second half of every wait. Neither half is asked for again once it has
// been granted, so each wait ends with a letter routed, and waiters cannot chase each other.
func (k *brake) awaitWork(depositBytes int64) {
	release := func() {
		k.engaged, k.passes, k.releasedAt = false, true, k.b.loop.Now()
		k.prepaidSteps = workDeposit
		k.resume()
		k.work.Give(k.prepaidSteps)
		k.passes, k.prepaidSteps = false, 0
		k.memory.Give(depositBytes)
	}
	if k.work.Take(workDeposit) {
		k.b.loop.Defer(release)
	} else {
		k.work.Wait(workDeposit, func() { k.b.loop.Defer(release) })
	}
}

// noteWork charges for work that has been done.
func (k *brake) noteWork(steps int) {
	if steps <= freeSteps {
		return
	}
	prepaid := min(int64(steps), k.prepaidSteps)
	k.prepaidSteps -= prepaid
	k.work.Force(int64(steps) - prepaid)
	if steps > costlySteps {
		k.b.loop.After(time.Duration(steps)*costlyStep, func() { k.work.Give(int64(steps)) })
		return
	}
	all := &k.b.brakes
	all.worked = append(all.worked, work{k, int64(steps)})
	if len(all.worked) == 1 {
		k.b.loop.After(workPeriod, all.forgiveWork)
	}
}

type work struct {
	by    *brake
	steps int64
}

func (all *brakes) forgiveWork() {
	for _, w := range all.worked {
		w.by.work.Give(w.steps)
	}
	clear(all.worked)
	all.worked = all.worked[:0]
}
