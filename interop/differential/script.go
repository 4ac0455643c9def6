package differential

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
)

// A Step is one thing that a client or an operator does.
type Step struct {
	Channel, Verb string
	// Words are the verb's operands, and then its flags.
	Words []string
	Table amqp.Table
}

// A Script is played in order. Any part of one is a script too.
type Script []Step

// word returns an operand.
func (s Step) word(i int) string {
	if i >= len(s.Words) || s.Words[i] == "-" {
		return ""
	}
	return s.Words[i]
}

func (s Step) has(flag string) bool { return slices.Contains(s.Words, flag) }

func (s Step) String() string {
	words := append([]string{s.Channel, s.Verb}, s.Words...)
	if len(s.Table) > 0 {
		table, _ := json.Marshal(s.Table) // Scripts hold only what JSON can.
		words = append(words, string(table))
	}
	return strings.Join(words, " ")
}

func (s Script) String() string {
	var text strings.Builder
	for _, step := range s {
		fmt.Fprintln(&text, step)
	}
	return text.String()
}

// Parse reads what Script.String wrote. It skips empty lines, and those that begin with #.
func Parse(text string) (script Script, err error) {
	for line := range strings.Lines(text) {
		head, table, hasTable := strings.Cut(line, "{")
		words := strings.Fields(head)
		if len(words) == 0 || strings.HasPrefix(line, "#") {
			continue
		}
		if len(words) < 2 {
			return nil, fmt.Errorf("%q has no verb", line)
		}
		step := Step{Channel: words[0], Verb: words[1], Words: words[2:]}
		if hasTable {
			var fields map[string]any
			if err := json.Unmarshal([]byte("{"+table), &fields); err != nil {
				return nil, fmt.Errorf("%q: %w", line, err)
			}
			step.Table = fromJSON(fields).(amqp.Table)
		}
		script = append(script, step)
	}
	return script, nil
}

// typed returns a copy of a value in which each string such as "int32:7" has become a value of that type.
func typed(v any) any {
	switch v := v.(type) {
	case amqp.Table:
		t := amqp.Table{}
		for key := range v {
			t[key] = typed(v[key])
		}
		return t
	case string:
		kind, digits, _ := strings.Cut(v, ":")
		n, _ := strconv.Atoi(digits)
		if value, is := map[string]any{
			"int8": int8(n), "uint8": uint8(n), "int16": int16(n), "int32": int32(n), "uint32": uint32(n), "float32": float32(n), "float64": float64(n),
			"bytes": []byte(digits), "time": time.Unix(int64(n), 0), "decimal": amqp.Decimal{Value: int32(n)},
		}[kind]; is {
			return value
		}
	}
	return v
}

// fromJSON makes whole numbers integers, and objects tables.
func fromJSON(v any) any {
	switch v := v.(type) {
	case float64:
		if v == float64(int(v)) {
			return int(v)
		}
	case []any:
		for i := range v {
			v[i] = fromJSON(v[i])
		}
	case map[string]any:
		for key := range v {
			v[key] = fromJSON(v[key])
		}
		return amqp.Table(v)
	}
	return v
}
