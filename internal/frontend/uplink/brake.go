package uplink

import (
	"time"

	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/base/fair"
)

// The caller of Publish pays for a message once. What routing makes of it is known only
// afterwards, and can be a million times more: a walk of many steps, a record for each of
// many queues, a question to the metadata for each of many names. A brake charges that to
// the publisher, and makes its later messages wait in line while it, or its vhost, has too much.

const (
	// LegBytes is what one more queue adds to a publish, until that queue has answered.
	LegBytes = 512
	// LookupBytes is charged for a question to the metadata. It stands for the leader's work too.
	LookupBytes = 8 << 10
	// LightBytes is what a publisher may have without waiting behind heavier ones.
	LightBytes = 64 << 10

	// Work is counted in the steps of package routing, and forgiven after WorkPeriod. So a
	// turn of the loop has about WorkStepsMax of it, and one more walk for each vhost.
	WorkStepsMax = 100_000
	WorkPeriod   = time.Millisecond
	LightSteps   = 2_000
	// Work of more than costlySteps is forgiven only after costlyStep for each, which is
	// several times what it took. So even a flood of it leaves most turns short.
	costlySteps = 100_000
	costlyStep  = 200 * time.Nanosecond
	// A waiter is granted a deposit, so that room for one does not wake them all. It
	// is returned once the waiter has had its turn, and has been charged for what it did.
	memoryDeposit = LightBytes / 4
	WorkDeposit   = WorkStepsMax / 2
	// LegSteps is the work of handing a message to one more queue.
	LegSteps = 50
	// KeySteps is the work of decoding one key in CC or BCC.
	KeySteps = 5
	// Messages that have waited in line are charged for in groups of LineStride, since they go
	// together, in a later turn than the one in which the caller paid for them.
	LineStride = 64
	// FreeSteps is the work that the caller's own charge for a publish covers.
	FreeSteps = 200
)

// brakes are the accounts that all publishers share.
type brakes struct {
	Memory, Work *fair.Account
	// Addresses is for those of atomic commits. They last until the commit ends, so its messages must not wait for them.
	Addresses *fair.Account
	worked    []work // in this WorkPeriod
}

func newBrakes(memoryBytes int64) brakes {
	light := min(LightBytes, memoryBytes/16)
	return brakes{Memory: fair.NewAccount(memoryBytes, light), Addresses: fair.NewAccount(memoryBytes, light), Work: fair.NewAccount(WorkStepsMax, LightSteps)}
}

// Brake is one publisher's part of the accounts.
type Brake struct {
	b            *Node
	Memory, work fair.Holder
	resume       func()

	// engaged is set from when a message has to wait until resume is called.
	engaged bool
	// passes lets the first message after a wait go without asking again.
	passes bool
	// prepaidSteps is what is left of its WorkDeposit, while it has its turn.
	prepaidSteps int64
	// ReleasedAt is when the last wait ended.
	ReleasedAt time.Duration
}

// NewBrake returns one that calls resume at the end of each wait.
func (b *Node) NewBrake(vhost string, resume func()) Brake {
	return Brake{b: b, Memory: b.Brakes.Memory.Holder(vhost), work: b.Brakes.Work.Holder(vhost), resume: resume}
}

// Allows reports whether a message may be routed now. If not, resume is called later.
func (k *Brake) Allows() bool { return k.AllowsOr(nil) }

// AllowsOr asks isFree, unless that is nil, if past work is in the way. A message that adds none need not wait for that.
func (k *Brake) AllowsOr(isFree func() bool) bool {
	if k.passes || k.engaged {
		passes := k.passes
		k.passes = false
		return passes
	}
	hasMemory := k.Memory.Take(0)
	if !hasMemory {
		k.engaged = true
		k.Memory.Wait(memoryDeposit, func() { k.b.Loop.Defer(func() { k.awaitWork(memoryDeposit) }) })
		return false
	}
	hasTime := k.prepaidSteps > 0 || k.work.Take(0) || isFree != nil && isFree()
	if !hasTime {
		k.engaged = true
		k.awaitWork(0)
	}
	return hasTime
}

// awaitWork is the second half of every wait. Neither half is asked for again once it has
// been granted, so each wait ends with a message routed, and waiters cannot chase each other.
func (k *Brake) awaitWork(depositBytes int64) {
	release := func() {
		k.engaged, k.passes, k.ReleasedAt = false, true, k.b.Loop.Now()
		k.prepaidSteps = WorkDeposit
		k.resume()
		k.work.Give(k.prepaidSteps)
		k.passes, k.prepaidSteps = false, 0
		k.Memory.Give(depositBytes)
	}
	isGranted := k.work.Take(WorkDeposit)
	if isGranted {
		k.b.Loop.Defer(release)
	} else {
		k.work.Wait(WorkDeposit, func() { k.b.Loop.Defer(release) })
	}
}

// NoteWork charges for work that has been done.
func (k *Brake) NoteWork(steps int) {
	if steps <= FreeSteps {
		return
	}
	prepaid := min(int64(steps), k.prepaidSteps)
	k.prepaidSteps -= prepaid
	k.work.Force(int64(steps) - prepaid)
	if steps > costlySteps {
		k.b.Loop.After(time.Duration(steps)*costlyStep, func() { k.work.Give(int64(steps)) })
		return
	}
	all := &k.b.Brakes
	all.worked = append(all.worked, work{k, int64(steps)})
	if len(all.worked) == 1 {
		k.b.Loop.After(WorkPeriod, all.forgiveWork)
	}
}

type work struct {
	by    *Brake
	steps int64
}

func (all *brakes) forgiveWork() {
	for _, w := range all.worked {
		w.by.work.Give(w.steps)
	}
	clear(all.worked)
	all.worked = all.worked[:0]
}

// effortPerStep is how many of a pattern's instructions take as long as a step of package routing.
const effortPerStep = 2

// CheckSteps is the work of checking some names.
func CheckSteps(p *auth.Permission, a auth.Access, names ...string) (steps int) {
	for _, name := range names {
		steps += p.Effort(a, name) / effortPerStep
	}
	return steps
}
