package pattern

import (
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"unicode/utf8"
)

// Go's regexp has no lookaround, and the libraries that have it backtrack. This file adds it to
// Go's parser and compiler. Each lookaround is written as a named group, and compiled by itself.
// One pass over the name then finds all the positions at which it holds. A lookahead's pass runs
// backwards, since its matches are wanted by where they start.

const (
	lookaroundPrefix = "lookaround_"
	// hiding matches quotations, escapes and classes.
	hiding = `\\Q.*?(?:\\E|$)|\\.|\[\^?\]?(?:\[:\^?\w+:\]|\\.|[^\]])*\]`
)

var (
	groupNames = map[string]string{"(?=": "ahead", "(?!": "ahead_not", "(?<=": "behind", "(?<!": "behind_not"}
	// tokens finds the starts of lookarounds, and what can hide one.
	tokens = regexp.MustCompile(`(?s)\(\?<?[=!]|` + hiding)
)

// markLookarounds rewrites each lookaround as a named group.
func markLookarounds(text string) string {
	if !strings.Contains(text, "(?") {
		return text
	}
	return tokens.ReplaceAllStringFunc(text, func(token string) string {
		if name, ok := groupNames[token]; ok {
			return "(?P<" + lookaroundPrefix + name + ">"
		}
		return token
	})
}

func isLookaround(re *syntax.Regexp) bool {
	return re.Op == syntax.OpCapture && strings.HasPrefix(re.Name, lookaroundPrefix)
}

// automaton is a pattern, or what is inside one lookaround.
type automaton struct {
	program            *syntax.Prog
	backwards, negated bool
	variables          int
	// groups are those directly inside it. In the program, each is an empty group whose number is its index.
	groups []group
}

// A group is a lookaround, or else the mention of a variable.
type group struct {
	lookaround *automaton
	mention
}

func (a *automaton) addGroup(g group) *syntax.Regexp {
	a.groups = append(a.groups, g)
	return &syntax.Regexp{Op: syntax.OpCapture, Cap: len(a.groups) - 1, Sub: []*syntax.Regexp{{Op: syntax.OpEmptyMatch}}}
}

func newAutomaton(tree *syntax.Regexp, backwards bool, variables int) *automaton {
	a := &automaton{backwards: backwards, variables: variables}
	a.program, _ = syntax.Compile(a.rewrite(tree)) // It has no errors.
	return a
}

// rewrite returns a copy of a tree that runs in a's direction, and has no groups but the lookarounds and variables.
func (a *automaton) rewrite(re *syntax.Regexp) *syntax.Regexp {
	if isLookaround(re) {
		inner := newAutomaton(re.Sub[0], strings.Contains(re.Name, "ahead"), a.variables)
		inner.negated = strings.HasSuffix(re.Name, "_not")
		return a.addGroup(group{lookaround: inner})
	}
	if m, isVariable := mentionOf(re, a.variables); isVariable {
		return a.addGroup(group{mention: m})
	}
	if re.Op == syntax.OpCapture {
		return a.rewrite(re.Sub[0])
	}
	out := &syntax.Regexp{Op: re.Op, Flags: re.Flags, Rune: slices.Clone(re.Rune)}
	for _, sub := range re.Sub {
		out.Sub = append(out.Sub, a.rewrite(sub))
	}
	if a.backwards && (re.Op == syntax.OpConcat || re.Op == syntax.OpLiteral) {
		slices.Reverse(out.Sub)
		slices.Reverse(out.Rune)
	}
	return out
}

func (a *automaton) matches(name string, values []string) bool {
	return slices.Contains(a.run([]rune(name), values), true)
}

// run reports, for each position between the runes of a name, whether a match ends there.
// It follows all attempts at once, so it visits each instruction at most once for each position.
func (a *automaton) run(name []rune, values []string) (ends []bool) {
	holds, lengths := make([][]bool, len(a.groups)), make([]int, len(a.groups))
	for i, g := range a.groups {
		holds[i], lengths[i] = a.positionsOf(g, name, values)
	}
	var landings map[int][]uint32 // by the step at which they have passed a variable's value
	ends = make([]bool, len(name)+1)
	visited := make([]int, len(a.program.Inst)) // by the step, which counts from 1
	var pending, next []uint32
	for step := 1; step <= len(ends); step++ {
		at := step - 1
		if a.backwards {
			at = len(name) - at
		}
		before, upcoming := runeAt(name, at-1), runeAt(name, at)
		context := syntax.EmptyOpContext(before, upcoming)
		if a.backwards {
			upcoming = before
		}
		pending, next = append(append(next, landings[step]...), uint32(a.program.Start)), pending
		for len(pending) > 0 {
			pc := pending[len(pending)-1]
			if pending = pending[:len(pending)-1]; visited[pc] == step {
				continue
			}
			visited[pc] = step
			passes := false
			switch in := &a.program.Inst[pc]; in.Op {
			case syntax.InstMatch:
				ends[at] = true
			case syntax.InstAlt:
				pending, passes = append(pending, in.Arg), true
			case syntax.InstNop:
				passes = true
			case syntax.InstEmptyWidth:
				passes = syntax.EmptyOp(in.Arg)&^context == 0
			case syntax.InstCapture:
				isEnd, length := in.Arg%2 == 1, lengths[in.Arg/2]
				if passes = isEnd || holds[in.Arg/2][at]; passes && !isEnd && length > 0 {
					landings, passes = land(landings, step+length, in.Out), false
				}
			case syntax.InstRune, syntax.InstRune1, syntax.InstRuneAny, syntax.InstRuneAnyNotNL:
				if in.MatchRune(upcoming) {
					next = append(next, in.Out)
				}
			}
			if passes {
				pending = append(pending, a.program.Inst[pc].Out)
			}
		}
	}
	return ends
}

// positionsOf returns the positions in a name at which an attempt passes a group, and how many runes that takes.
func (a *automaton) positionsOf(g group, name []rune, values []string) (holds []bool, length int) {
	if l := g.lookaround; l != nil {
		holds = l.run(name, values)
		for at := range holds {
			holds[at] = holds[at] != l.negated
		}
		return holds, 0
	}
	holds = make([]bool, len(name)+1)
	if len(values[g.variable]) > utf8.UTFMax*len(name) {
		return holds, 0
	}
	value := []rune(values[g.variable])
	for at := range holds {
		if a.backwards {
			holds[at] = g.spans(value, name, at-len(value))
		} else {
			holds[at] = g.spans(value, name, at)
		}
	}
	return holds, len(value)
}

func land(landings map[int][]uint32, step int, pc uint32) map[int][]uint32 {
	if landings == nil {
		landings = map[int][]uint32{}
	}
	landings[step] = append(landings[step], pc)
	return landings
}

// runeAt returns -1 outside the name, as package syntax expects.
func runeAt(name []rune, i int) rune {
	if i < 0 || i >= len(name) {
		return -1
	}
	return name[i]
}
