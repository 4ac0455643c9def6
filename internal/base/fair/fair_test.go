package fair

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

const limit, light = 1000, 10

func holder(a *Account, tenant string) *Holder { return new(a.Holder(tenant)) }

func TestAFloodStopsItsHolderThenItsTenant(t *testing.T) {
	a := NewAccount(limit, light)
	flooder := holder(a, "hostile")
	for flooder.Take(100) {
	}
	if flooder.Held() != limit {
		t.Fatalf("the flooder holds %d", flooder.Held())
	}
	opened := 0
	for holder(a, "hostile").Take(light) {
		opened++
	}
	if opened == 0 || a.Held() != 2*limit {
		t.Fatalf("after %d light holders of the same tenant, the account holds %d", opened, a.Held())
	}
	if bystander := holder(a, "other"); !bystander.Take(light) || !bystander.Take(5*limit) {
		t.Fatal("another tenant was refused")
	}
}

func TestLightHoldersCannotStarveAHeavyOne(t *testing.T) {
	a := NewAccount(limit, light)
	for a.Held() < limit+limit/2 {
		holder(a, "busy").Take(light)
	}
	if !holder(a, "busy").Take(100) || holder(a, "busy").Take(100) {
		t.Fatal("exactly one heavy holder should have been admitted")
	}
}

func TestTenantsTakeTurns(t *testing.T) {
	a := NewAccount(limit, light)
	current := holder(a, "hostile")
	current.Force(3 * limit)
	var served []string
	for _, name := range []string{"hostile", "hostile", "hostile", "other"} {
		h := holder(a, name)
		h.Wait(3*limit, func() { served, current = append(served, name), h })
	}
	for range 4 {
		current.Reset()
	}
	if want := []string{"hostile", "other", "hostile", "hostile"}; !slices.Equal(served, want) {
		t.Fatalf("served %v, want %v", served, want)
	}
}

func TestEveryWaiterIsServedAndTheBoundHolds(t *testing.T) {
	const tenants, requestMax = 5, 300
	for seed := range uint64(100) {
		random, a := rand.New(rand.NewPCG(seed, 0)), NewAccount(limit, light)
		var holders []*Holder
		for i := range 200 {
			holders = append(holders, holder(a, fmt.Sprint(i%tenants)))
		}
		for range 5000 {
			h, n := holders[random.IntN(len(holders))], 1+random.Int64N([]int64{light, requestMax}[random.IntN(2)])
			if random.IntN(3) == 0 {
				h.Give(n)
			} else if !h.Waiting() && !h.Take(n) {
				h.Wait(n, func() {})
			}
			if a.Held() > 4*limit+requestMax {
				t.Fatalf("seed %d: the account holds %d", seed, a.Held())
			}
		}
		for a.Held() > 0 {
			h := holders[random.IntN(len(holders))]
			h.Give(h.Held())
		}
		if slices.ContainsFunc(holders, (*Holder).Waiting) || a.active != 0 {
			t.Fatalf("seed %d: an empty account has waiters, or %d active tenants", seed, a.active)
		}
	}
}
