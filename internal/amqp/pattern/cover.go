package pattern

import (
	"fmt"
	"regexp/syntax"
	"slices"
	"unicode"
)

// coverStepsMax bounds the instructions that Covers runs, to some tens of milliseconds.
const coverStepsMax = 1 << 20

// Covers reports whether the pattern wide matches every name that narrow does, of those without a line end.
// It says no where it cannot tell: if a pattern is invalid, the answer rests on a lookaround, or the search takes too long.
//
// It runs both patterns on all names at once, and looks for a state in which only narrow has matched.
func Covers(wide, narrow string) bool {
	w, n := withoutLookarounds(wide, syntax.OpNoMatch), withoutLookarounds(narrow, syntax.OpEmptyMatch)
	if w == nil || n == nil || wide == narrow {
		return w != nil && n != nil
	}
	type state struct {
		wide, narrow progress
		last         rune
	}
	runes, seen, steps := distinctRunes(w, n), map[string]bool{}, 0
	for pending := []state{{last: -1}}; len(pending) > 0; pending = pending[1:] {
		from := pending[0]
		for _, r := range runes {
			to := state{narrow: from.narrow.next(n, from.last, r, &steps), last: ' '}
			if !to.narrow.hasMatched && len(to.narrow.threads) == 0 && n.StartCond()&syntax.EmptyBeginText != 0 && steps <= coverStepsMax {
				continue
			}
			to.wide = from.wide.next(w, from.last, r, &steps)
			if steps > coverStepsMax || r < 0 && to.narrow.hasMatched && !to.wide.hasMatched && from.last >= 0 {
				return false
			}
			if syntax.IsWordChar(r) {
				to.last = 'a'
			}
			if key := fmt.Sprint(to); r >= 0 && !to.wide.hasMatched && !seen[key] {
				seen[key], pending = true, append(pending, to)
			}
		}
	}
	return true
}

// withoutLookarounds compiles a pattern with op in the place of each lookaround. It is nil if the pattern is invalid.
func withoutLookarounds(text string, op syntax.Op) *syntax.Prog {
	if _, err := Compile(text); err != nil {
		return nil
	}
	var replace func(*syntax.Regexp)
	replace = func(re *syntax.Regexp) {
		if isLookaround(re) {
			*re = syntax.Regexp{Op: op}
		}
		for _, sub := range re.Sub {
			replace(sub)
		}
	}
	tree, _ := syntax.Parse(markLookarounds(text), syntax.Perl)
	replace(tree)
	program, _ := syntax.Compile(tree.Simplify()) // It has no errors.
	return program
}

// distinctRunes returns -1 for the end of a name, and the first of each range of runes that the programs treat alike.
func distinctRunes(programs ...*syntax.Prog) []rune {
	runes := []rune{-1, 0, '\n' + 1, '\r' + 1, '0', '9' + 1, 'A', 'Z' + 1, '_', '_' + 1, 'a', 'z' + 1}
	for _, program := range programs {
		for _, in := range program.Inst {
			for _, r := range in.Rune {
				runes = append(runes, r, min(r+1, unicode.MaxRune))
				for other := unicode.SimpleFold(r); other != r && syntax.Flags(in.Arg)&syntax.FoldCase != 0; other = unicode.SimpleFold(other) {
					runes = append(runes, other, other+1)
				}
			}
		}
	}
	slices.Sort(runes)
	return slices.DeleteFunc(slices.Compact(runes), func(r rune) bool { return r == '\n' || r == '\r' })
}

// progress is what a program has made of the start of a name.
type progress struct {
	hasMatched bool
	threads    []uint32
}

// next reads r, which follows last. Either is -1 beyond the name.
func (p progress) next(program *syntax.Prog, last, r rune, steps *int) (next progress) {
	const overheadSteps = 8
	if *steps += overheadSteps; p.hasMatched {
		return p
	}
	visited := map[uint32]bool{}
	for pending := append(slices.Clone(p.threads), uint32(program.Start)); len(pending) > 0; pending = pending[1:] {
		if *steps++; visited[pending[0]] {
			continue
		}
		visited[pending[0]] = true
		switch in := &program.Inst[pending[0]]; in.Op {
		case syntax.InstMatch:
			return progress{hasMatched: true}
		case syntax.InstFail:
		case syntax.InstAlt, syntax.InstAltMatch:
			pending = append(pending, in.Out, in.Arg)
		case syntax.InstNop, syntax.InstCapture:
			pending = append(pending, in.Out)
		case syntax.InstEmptyWidth:
			if in.MatchEmptyWidth(last, r) {
				pending = append(pending, in.Out)
			}
		default:
			if in.MatchRune(r) {
				next.threads = append(next.threads, in.Out)
			}
		}
	}
	slices.Sort(next.threads)
	next.threads = slices.Compact(next.threads)
	return next
}
