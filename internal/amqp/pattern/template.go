package pattern

import (
	"fmt"
	"regexp"
	"regexp/syntax"
	"slices"
	"strconv"
	"strings"
)

// A variable is written as a named group, as a lookaround is. The letter in it shows whether case is ignored there.
const variablePrefix = "variable_"

// A Template is a pattern with variables, such as {client_id}. It is compiled once, whatever their values will be.
// A variable stands for its whole value as plain text, except after a backslash and in a class of characters.
type Template struct {
	pattern   *Pattern
	variables []string
}

// CompileTemplate is Compile for a pattern in which some texts in braces are variables.
func CompileTemplate(text string, variables ...string) (*Template, error) {
	p, err := compile(text, variables)
	if err != nil {
		return nil, err
	}
	return &Template{p, variables}, nil
}

// Instance is a Template with the values of its variables.
type Instance struct {
	template *Template
	values   []string
}

// With takes a value for each variable.
func (t *Template) With(values ...string) Instance { return Instance{t, values} }

// Matches is as in Pattern.
func (in Instance) Matches(name string) bool {
	if a := in.template.pattern.automaton; a != nil {
		return a.matches(name, in.values)
	}
	return in.template.pattern.Matches(name)
}

// MatchesAll is as in Pattern.
func (in Instance) MatchesAll() bool { return in.template.pattern.MatchesAll() }

// Effort is as in Pattern.
func (in Instance) Effort(name string) int {
	effort := in.template.pattern.Effort(name)
	for i, value := range in.values {
		effort += strings.Count(in.template.pattern.text, in.template.variables[i]) * min(len(value), len(name)) * len(name) / runesPerInstruction
	}
	return effort
}

// runesPerInstruction is how many runes of a value are compared in the time of one instruction.
const runesPerInstruction = 8

// String is a regular expression for the same names.
func (in Instance) String() string {
	return replaceVariables(in.template.pattern.text, in.template.variables, func(i int) string { return "(?:" + regexp.QuoteMeta(in.values[i]) + ")" })
}

// variableTokens finds what may be a variable, and the quotations, escapes and classes that can hide one.
var variableTokens = regexp.MustCompile(`(?s)\{\w+\}|` + hiding)

func markVariables(text string, variables []string) string {
	return replaceVariables(text, variables, func(i int) string { return fmt.Sprintf("(?P<%s%d>a)", variablePrefix, i) })
}

func replaceVariables(text string, variables []string, with func(variable int) string) string {
	if len(variables) == 0 {
		return text
	}
	return variableTokens.ReplaceAllStringFunc(text, func(token string) string {
		for i, variable := range variables {
			switch {
			case token == variable:
				return with(i)
			case strings.HasPrefix(token, `\Q`):
				token = strings.ReplaceAll(token, variable, `\E`+with(i)+`\Q`)
			}
		}
		return token
	})
}

// A mention is one place in which a pattern has a variable.
type mention struct {
	variable    int
	ignoresCase bool
}

// mentionOf reports whether a group stands for one of so many variables.
func mentionOf(re *syntax.Regexp, variables int) (_ mention, isOne bool) {
	number, isOne := strings.CutPrefix(re.Name, variablePrefix)
	i, err := strconv.Atoi(number)
	if re.Op != syntax.OpCapture || !isOne || err != nil || i >= variables {
		return mention{}, false
	}
	return mention{i, re.Sub[0].Flags&syntax.FoldCase != 0}, true
}

// spans reports whether a value is in a name, from some position on.
func (m mention) spans(value, name []rune, from int) bool {
	if from < 0 || from+len(value) > len(name) {
		return false
	}
	return slices.EqualFunc(value, name[from:from+len(value)], func(a, b rune) bool {
		return a == b || m.ignoresCase && strings.EqualFold(string(a), string(b))
	})
}
