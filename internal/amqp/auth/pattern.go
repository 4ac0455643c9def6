package auth

import (
	"fmt"
	"regexp"
	"regexp/syntax"
	"strings"
)

// patternSizeMax bounds the instructions of a pattern. A match costs up to that many steps
// for each byte of a name, and a pattern as short as (a?){1000} has thousands.
const patternSizeMax = 2000

// Some classes are one instruction, and yet costly to parse or to keep. They count as more.
const (
	// A range that ignores case is folded rune by rune, which takes milliseconds for a wide one.
	// The narrow ones are paid for by counting each byte of such a pattern once more.
	foldedRangeSize = 1000
	// A class such as \pL is a table of hundreds of ranges.
	unicodeClassSize     = 20
	rangesPerInstruction = 16
)

var (
	ignoresCase = regexp.MustCompile(`\(\?[a-zA-Z-]*i`)
	// wideRange finds the end of every range that reaches beyond U+01FF, and some harmless text too.
	wideRange = regexp.MustCompile(`-\\?(?:[^\x00-\x{1FF}]|x\{)`)
)

// PatternCost bounds the work that some patterns cause.
type PatternCost struct {
	// Size is in instructions. No instruction runs more than once for each byte of a name.
	Size int
	// PerByte is how many may run that often. The others run once for the name.
	PerByte int
}

// Steps is the most that matching some names can take.
func (c PatternCost) Steps(names, nameBytes int64) int64 {
	return int64(c.Size)*names + int64(c.PerByte)*nameBytes
}

// CompilePattern compiles a pattern for names.
func CompilePattern(pattern string) (*regexp.Regexp, PatternCost, error) {
	if len(pattern) > 4*patternSizeMax {
		return nil, PatternCost{}, fmt.Errorf("it is longer than %d bytes", 4*patternSizeMax)
	}
	cost := PatternCost{Size: parsingSize(pattern)}
	if cost.Size <= patternSizeMax {
		parsed, err := syntax.Parse(pattern, syntax.Perl)
		if err != nil {
			return nil, PatternCost{}, err
		}
		cost = PatternCost{cost.Size + patternSize(parsed), stepsPerByte(parsed)}
	}
	if cost.Size > patternSizeMax {
		return nil, PatternCost{}, fmt.Errorf("it is too complex: it takes about %d instructions, and may take %d", cost.Size, patternSizeMax)
	}
	re, err := regexp.Compile(pattern)
	return re, cost, err
}

// parsingSize counts what is costly to parse. It goes by the text, since it must not parse.
func parsingSize(pattern string) int {
	size := unicodeClassSize * (strings.Count(pattern, `\p`) + strings.Count(pattern, `\P`))
	if ignoresCase.MatchString(pattern) {
		size += len(pattern) + foldedRangeSize*len(wideRange.FindAllStringIndex(pattern, -1))
	}
	return size
}

// patternSize estimates a program's size without compiling it, which could take seconds.
func patternSize(re *syntax.Regexp) int {
	size := 1
	switch re.Op {
	case syntax.OpLiteral:
		size = len(re.Rune)
	case syntax.OpCharClass:
		size += len(re.Rune) / 2 / rangesPerInstruction
	}
	for _, sub := range re.Sub {
		size += patternSize(sub)
	}
	if re.Op == syntax.OpRepeat {
		size *= max(re.Min, re.Max, 1)
	}
	return size
}

// stepsPerByte is patternSize without the parts that are known to be cheap, so that
// the usual prefixes and suffixes cost little however many names there are.
func stepsPerByte(re *syntax.Regexp) (steps int) {
	parts := []*syntax.Regexp{re}
	if re.Op == syntax.OpConcat {
		parts = re.Sub
	}
	switch first := parts[0]; {
	case first.Op == syntax.OpBeginText: // What follows runs once, as far as its place is fixed.
		for len(parts) > 0 && hasFixedLength(parts[0]) {
			parts = parts[1:]
		}
	case first.Op == syntax.OpLiteral && first.Flags&syntax.FoldCase == 0:
		// Attempts overlap only where the text repeats its first rune.
		steps, parts = strings.Count(string(first.Rune), string(first.Rune[0])), parts[1:]
	}
	if last := len(parts) - 1; last >= 0 && parts[last].Op == syntax.OpStar && parts[last].Sub[0].Op == syntax.OpAnyCharNotNL {
		parts = parts[:last] // A final .* is reached only by the one attempt that succeeds.
	}
	for _, part := range parts {
		steps += patternSize(part)
	}
	return steps
}

func hasFixedLength(re *syntax.Regexp) bool {
	switch re.Op {
	case syntax.OpBeginText, syntax.OpEndText, syntax.OpLiteral, syntax.OpCharClass, syntax.OpAnyCharNotNL:
		return true
	}
	return false
}
