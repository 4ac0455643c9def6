// Package pattern compiles the regular expressions of permissions, policies and lists.
//
// The syntax is RE2's, with lookahead and lookbehind added. A match never backtracks: it takes
// at most the pattern's Size in steps for each byte of the name. So it needs no timeout, and
// gives the same answer however busy the machine is.
package pattern

import (
	"fmt"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/drover-mq/drover/internal/base/health"
)

const (
	// bytesMax leaves room for a list of about a thousand names.
	bytesMax = 32 << 10
	// complexityMax bounds the instructions of a pattern, beyond the characters that it spells
	// out. A pattern as short as (a?){1000} has thousands.
	complexityMax = 2000
)

// Some classes are one instruction, and yet costly to parse or to keep. They count as more.
const (
	// A class that ignores case is folded rune by rune, which takes milliseconds for a wide range.
	foldedRangeSize = 1000
	foldedClassSize = 3
	// A class such as \pL is a table of hundreds of ranges.
	unicodeClassSize     = 20
	rangesPerInstruction = 16
)

var (
	anything    = regexp.MustCompile(`^\^?(\.\*\$?|\(\.\*\)\$?)?$`)
	ignoresCase = regexp.MustCompile(`\(\?[a-zA-Z-]*i`)
	// wideRange finds the end of every range that reaches beyond U+01FF, and some harmless text too.
	wideRange = regexp.MustCompile(`-\\?(?:[^\x00-\x{1FF}]|x\{)`)
	// narrowClass finds every other range or class, likewise.
	narrowClass = regexp.MustCompile(`-|\\[dDsSwW]|\[:`)
)

// Pattern is a compiled pattern. Any goroutine may use it.
type Pattern struct {
	text       string
	matches    func(name string) bool // nil if the pattern is just one whole name
	automaton  *automaton             // nil unless it has lookarounds or variables
	literals   []string
	matchesAll bool
	size       int
	complexity int // size, with each literal as one instruction
}

// Compile reads a pattern, which may match anywhere in a name.
func Compile(text string) (*Pattern, error) { return compile(text, nil) }

func compile(text string, variables []string) (*Pattern, error) {
	if len(text) > bytesMax {
		return nil, fmt.Errorf("it is too complex: it has %d bytes, and may have %d (%w)", len(text), bytesMax, health.PatternSize)
	}
	size := parsingSize(text)
	if size > complexityMax {
		return nil, tooComplex(size)
	}
	marked := markLookarounds(markVariables(text, variables))
	tree, err := syntax.Parse(marked, syntax.Perl)
	if err != nil {
		return nil, err
	}
	complexity := size + programSize(tree, false)
	if complexity > complexityMax {
		return nil, tooComplex(complexity)
	}
	p := &Pattern{text: text, literals: requiredLiterals(tree), size: size + programSize(tree, true), complexity: complexity, matchesAll: anything.MatchString(text)}
	switch {
	case isWholeName(tree) && len(p.literals) == 1: // It needs no program, which would take kilobytes.
	case marked != text:
		p.automaton = newAutomaton(tree.Simplify(), false, len(variables))
		p.matches = func(name string) bool { return p.automaton.matches(name, variables) }
	default:
		re, err := regexp.Compile(text)
		if err != nil {
			return nil, err
		}
		p.matches = re.MatchString
	}
	return p, nil
}

func tooComplex(complexity int) error {
	return fmt.Errorf("it is too complex: it takes about %d instructions, and may take %d (%w)", complexity, complexityMax, health.PatternSize)
}

// Matches reports whether the pattern matches some part of a name.
func (p *Pattern) Matches(name string) bool {
	if only, ok := p.Only(); ok {
		return name == only
	}
	return p.matches(name)
}

func (p *Pattern) String() string { return p.text }

// MatchesAll reports whether the pattern is one of the usual ways to match every name, such as .* or ^.
func (p *Pattern) MatchesAll() bool { return p.matchesAll }

// Only returns the name that a pattern such as ^orders$ spells out.
func (p *Pattern) Only() (name string, ok bool) {
	if p.matches != nil {
		return "", false
	}
	return p.literals[0], true
}

// Literals returns some strings that are in every name that matches. The caller must not alter them.
func (p *Pattern) Literals() []string { return p.literals }

// Size is about the number of the pattern's instructions.
func (p *Pattern) Size() int { return p.size }

// Effort estimates how many instructions a match against a name runs, at about 10 ns each.
func (p *Pattern) Effort(name string) int { return p.complexity * len(name) }

// MemoryBytes estimates what the pattern takes in memory.
func (p *Pattern) MemoryBytes() int64 {
	const programBytes, instructionBytes = 1 << 10, 200
	if only, ok := p.Only(); ok {
		return int64(len(only))
	}
	return programBytes + instructionBytes*int64(p.size)
}

// parsingSize counts what is costly to parse. It goes by the text, since it must not parse.
func parsingSize(text string) int {
	size := unicodeClassSize * (strings.Count(text, `\p`) + strings.Count(text, `\P`))
	if ignoresCase.MatchString(text) {
		size += foldedClassSize*len(narrowClass.FindAllStringIndex(text, -1)) + foldedRangeSize*len(wideRange.FindAllStringIndex(text, -1))
	}
	return size
}

// programSize estimates a program's size without compiling it, which could take seconds.
// Without countRunes, a literal that is not repeated counts as one instruction.
func programSize(re *syntax.Regexp, countRunes bool) int {
	size := 1
	switch {
	case re.Op == syntax.OpLiteral && countRunes:
		size = len(re.Rune)
	case re.Op == syntax.OpCharClass:
		size += len(re.Rune) / 2 / rangesPerInstruction
	}
	for _, sub := range re.Sub {
		size += programSize(sub, countRunes || re.Op == syntax.OpRepeat)
	}
	if re.Op == syntax.OpRepeat {
		size *= max(re.Min, re.Max, 1)
	}
	return size
}

func requiredLiterals(re *syntax.Regexp) (literals []string) {
	switch {
	// In a pattern, RuneError stands for any byte that is not UTF-8.
	case re.Op == syntax.OpLiteral && re.Flags&syntax.FoldCase == 0 && !slices.Contains(re.Rune, utf8.RuneError):
		return []string{string(re.Rune)}
	case re.Op == syntax.OpConcat, re.Op == syntax.OpCapture && !isLookaround(re):
		for _, sub := range re.Sub {
			literals = append(literals, requiredLiterals(sub)...)
		}
	}
	return literals
}

func isWholeName(re *syntax.Regexp) bool {
	return re.Op == syntax.OpConcat && len(re.Sub) == 3 &&
		re.Sub[0].Op == syntax.OpBeginText && re.Sub[1].Op == syntax.OpLiteral && re.Sub[2].Op == syntax.OpEndText
}
