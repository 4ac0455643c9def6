// Package fair shares a bounded resource, usually memory, so that those who use
// the most of it are the ones that wait.
//
// An Account has a limit. Each Holder (a connection, a session) belongs to a tenant
// (a vhost, a user), and takes from the account before it uses the resource. While
// the account is under its limit, everybody is admitted. Beyond it, admission depends
// on two things: whether the tenant holds less than an equal share of the limit, and
// whether the holder is light, that is, would hold only a little.
//
//	admitted while the account holds under    heavy holder    light holder
//	tenant over its share                     1 × limit       2 × limit
//	tenant under its share                    3 × limit       always
//
// A tenant's first heavy holder is admitted up to 2 × limit too, or light ones could starve it.
//
// So a flood stops its own holder first and its own tenant next, however many
// holders the tenant opens. One tenant can take the account to twice its limit and
// one request; many together, to about three times. The size of a request plays no
// part in admitting a heavy holder, so a request larger than the limit gets its turn.
//
// Waiters are admitted in order within a tenant, and tenants take turns.
//
// An account is not safe for concurrent use, has no clock, and is deterministic.
package fair

import (
	"container/list"
	"maps"
)

// sweepMin is how many tenants an account remembers without looking for idle ones.
const sweepMin = 1024

// Account is one resource.
//
// Invariant: outside a call, no waiter could be admitted. So a newcomer cannot
// overtake a waiter of its own class.
type Account struct {
	limit, light int64
	held         int64

	tenants    map[string]*tenant
	sweepAbove int
	active     int64     // tenants that hold something
	line       list.List // of the tenants that have waiters, next to be served first
}

type tenant struct {
	heavyHolders int64
	held         int64
	light, heavy list.List     // of waiting *Holder
	place        *list.Element // in the account's line, or nil
}

// NewAccount returns an account in which a holder of up to light is a light one.
func NewAccount(limit, light int64) *Account {
	return &Account{limit: limit, light: light, tenants: map[string]*tenant{}, sweepAbove: sweepMin}
}

// Held returns what all holders have taken.
func (a *Account) Held() int64 { return a.held }

// Limit returns the limit.
func (a *Account) Limit() int64 { return a.limit }

// SetLimit changes the limit. What is held beyond a lower one stays held.
func (a *Account) SetLimit(limit int64) {
	a.limit = limit
	a.admitWaiters()
}

// Spent reports whether the account is at its limit or over it.
func (a *Account) Spent() bool { return a.held >= a.limit }

// Holder returns a new holder for the named tenant. It must not be copied once it is in use.
func (a *Account) Holder(name string) Holder {
	t := a.tenants[name]
	if t == nil {
		a.sweep()
		t = new(tenant)
		a.tenants[name] = t
	}
	return Holder{account: a, tenant: t}
}

// sweep forgets idle tenants. Their holders stay valid, as a tenant of their own.
func (a *Account) sweep() {
	if len(a.tenants) >= a.sweepAbove {
		maps.DeleteFunc(a.tenants, func(_ string, t *tenant) bool { return t.held == 0 && t.place == nil })
		a.sweepAbove = max(sweepMin, 2*len(a.tenants))
	}
}

func (a *Account) admits(t *tenant, light bool) bool {
	if a.held < a.limit {
		return true
	}
	underShare := t.held < a.limit/a.active
	switch {
	case light:
		return underShare || a.held < 2*a.limit
	case underShare:
		return a.held < 3*a.limit
	}
	return t.heavyHolders == 0 && a.held < 2*a.limit
}

// admitWaiters restores the invariant. A tenant that is served goes to the back of the line.
func (a *Account) admitWaiters() {
	for passed := 0; passed < a.line.Len(); {
		t := a.line.Front().Value.(*tenant)
		a.line.MoveToBack(t.place)
		switch {
		case t.heavy.Len() > 0 && a.admits(t, false):
			t.heavy.Front().Value.(*Holder).grant()
			passed = 0
		case t.light.Len() > 0 && a.admits(t, true):
			t.light.Front().Value.(*Holder).grant()
			passed = 0
		default:
			passed++
		}
	}
}

// Holder is one user of an account.
type Holder struct {
	account *Account
	tenant  *tenant
	wait    *wait // nil unless it waits
	held    int64
}

type wait struct {
	queue   *list.List
	place   *list.Element
	wanted  int64
	granted func()
}

// Held returns what the holder has taken and not given back.
func (h *Holder) Held() int64 { return h.held }

// Waiting reports whether a Wait has yet to be granted.
func (h *Holder) Waiting() bool { return h.wait != nil }

func (h *Holder) isLight(n int64) bool { return h.held+n <= h.account.light }

// Take takes n if the holder is admitted, and reports whether it was.
func (h *Holder) Take(n int64) bool {
	if !h.account.admits(h.tenant, h.isLight(n)) {
		return false
	}
	h.Force(n)
	return true
}

// Force takes n whatever the account holds, for a cost that is known only once it is incurred.
func (h *Holder) Force(n int64) {
	a, t := h.account, h.tenant
	wasActive, wasLight := t.held > 0, h.isLight(0)
	h.held, t.held, a.held = h.held+n, t.held+n, a.held+n
	a.active += count(t.held > 0) - count(wasActive)
	t.heavyHolders += count(wasLight) - count(h.isLight(0))
}

func count(b bool) int64 {
	if b {
		return 1
	}
	return 0
}

// Wait follows a Take that failed. Once the holder is admitted, n is taken for it and
// granted is called. That happens inside some holder's Give, so granted must only take
// note, and must not use the account. A holder waits for one thing at a time.
func (h *Holder) Wait(n int64, granted func()) {
	t := h.tenant
	queue := &t.heavy
	if h.isLight(n) {
		queue = &t.light
	}
	h.wait = &wait{queue, queue.PushBack(h), n, granted}
	if t.place == nil {
		t.place = h.account.line.PushBack(t)
	}
}

// StopWaiting withdraws a Wait, if there is one.
func (h *Holder) StopWaiting() {
	if !h.Waiting() {
		return
	}
	h.wait.queue.Remove(h.wait.place)
	h.wait = nil
	if t := h.tenant; t.light.Len()+t.heavy.Len() == 0 {
		h.account.line.Remove(t.place)
		t.place = nil
	}
}

func (h *Holder) grant() {
	w := h.wait
	h.StopWaiting()
	h.Force(w.wanted)
	w.granted()
}

// Give gives back n, or all that the holder has if that is less.
func (h *Holder) Give(n int64) {
	h.Force(-min(n, h.held))
	if h.account.line.Len() == 0 {
		return
	}
	w := h.wait
	if becameLight := w != nil && w.queue == &h.tenant.heavy && h.isLight(w.wanted); becameLight {
		h.StopWaiting()
		h.Wait(w.wanted, w.granted)
	}
	h.account.admitWaiters()
}

// Reset withdraws any Wait, and gives back everything.
func (h *Holder) Reset() {
	h.StopWaiting()
	h.Give(h.held)
}
