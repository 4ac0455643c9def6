package reconcile

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
)

// TestEveryStateOfARegrouping is TestEveryState for groups that have more reserves than a swap, or all on one side.
// The placement may have changed in any way since they were made.
func TestEveryStateOfARegrouping(t *testing.T) {
	shapes := [][2]string{{"Abc", "ABC"}, {"ABC", "A"}, {"Abcd", "BCD"}, {"ABCd", "D"}, {"ABCde", "ABCDE"}, {"ABCDE", "ABC"}, {"ABCde", "ADE"}, {"Abcde", "ABCDE"}}
	if *deep {
		shapes = append(shapes, [][2]string{{"ABCdef", "DEF"}, {"ABCdef", "ABDEF"}, {"ABCDEf", "ABF"}, {"ABCDEfg", "ABCFG"}}...)
	}
	for _, shape := range shapes {
		t.Run(shape[0]+" to "+shape[1], func(t *testing.T) {
			t.Parallel()
			start := parse(shape[0], shape[1], "")
			if err := start.apply(Next(start.view())); err != nil || !start.config.HasReserves() || start.config.IsSwap() {
				t.Fatalf("the first step led to %+v, %v", start.config, err)
			}
			eachCondition(*start, 1, func(w world) {
				for _, leader := range w.config.Members {
					if w.leader = leader.Replica; !w.health(leader).Ready {
						continue
					}
					if err := checkRegrouping(w); err != nil {
						t.Fatalf("%+v: %v", w, err)
					}
				}
			})
		})
	}
}

// eachCondition makes each node from n on ready, silent or dead, and each desired or not.
func eachCondition(w world, n ident.Node, visit func(world)) {
	if n == 1 {
		w.desired = nil
	}
	if int(n) > len(w.config.Members) {
		if len(w.desired) > 0 && len(w.desired) <= 5 {
			visit(w)
		}
		return
	}
	for condition := range 6 {
		next := w
		next.silent |= nodeSet(count(condition%3 == 1)) << n
		next.dead |= nodeSet(count(condition%3 == 2)) << n
		if condition >= 3 {
			next.desired = append(slices.Clone(w.desired), n)
		}
		eachCondition(next, n+1, visit)
	}
}

// checkRegrouping requires the reserves to end once the silent members answer, and the group then to converge.
func checkRegrouping(w world) error {
	if w.margin(isUp) < 0 {
		if s := Next(w.view()); s.Reason != NoMajority || !w.dead.has(s.Node) {
			return fmt.Errorf("without a majority: %v", s)
		}
		return nil
	}
	for range 2 {
		if _, _, _, err := w.run(); err != nil {
			return err
		}
		w.silent = 0
	}
	if w.config.HasReserves() {
		return errors.New("rests with reserves")
	}
	w.replaceTheDead()
	last, _, _, err := w.run()
	if err != nil {
		return err
	}
	return w.checkEnd(last)
}

func TestARegroupingGoesBackIfAFailureHasWeakenedTheSideAfter(t *testing.T) {
	for _, c := range [][3]string{{"Abc", "ABC", "B"}, {"ABCde", "ABCDE", "D"}, {"ABCDE", "ABC", "C"}, {"ABCde", "ADE", "E"}} {
		w := parse(c[0], c[1], "")
		before := slices.Clone(w.config.Members)
		for range 2 {
			if err := w.apply(Next(w.view())); err != nil {
				t.Fatal(err)
			}
			w.dead.add(node(c[2][0]))
		}
		if !slices.Equal(w.config.Members, before) {
			t.Errorf("%s to %s, and %s dies: %+v", c[0], c[1], c[2], w.config.Members)
		}
	}
}
