package routing

import (
	"math"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
)

const argMatch = "x-match"

// CheckArgs refuses a binding's arguments if they are too large, or a headers exchange could not read them.
func CheckArgs(args amqp.Table) *amqp.Error {
	v, given := args[argMatch]
	switch mode, _ := v.(string); mode {
	case "all", "any", "all-with-x", "any-with-x":
	default:
		if given {
			return amqp.Errorf(amqp.PreconditionFailed,
				"Invalid x-match field value %v; expected all, any, all-with-x, or any-with-x", v)
		}
	}
	return amqp.CheckArguments(args)
}

// headers compares every binding's arguments with the message's headers.
type headers struct{ fanout }

func (h *headers) match(m *message, out []Target) []Target {
	for i := range h.all {
		b := &h.all[i]
		if !m.spend(targetSteps + len(b.args)/bytesPerStep) {
			break
		}
		if headersMatch(b.table, m.headers()) {
			out = append(out, b.to)
		}
	}
	return out
}

// headersMatch skips arguments that start with "x-" unless the mode ends in
// "-with-x". An argument without a value asks only that the header be there.
func headersMatch(args, have amqp.Table) bool {
	mode, _ := args[argMatch].(string)
	mode, withX := strings.CutSuffix(mode, "-with-x")
	oneWillDo := mode == "any"
	for name, want := range args {
		if name == argMatch || !withX && strings.HasPrefix(name, "x-") {
			continue
		}
		got, present := have[name]
		if matched := present && (want == nil || amqp.EqualValues(plainValue(want), plainValue(got))); matched == oneWillDo {
			return matched
		}
	}
	return !oneWillDo
}

// PlainArgs returns a binding's arguments in one form for all that route alike.
func PlainArgs(args amqp.Table) amqp.Table {
	plain := args.Widened()
	for name, v := range plain {
		plain[name] = plainValue(v)
	}
	return plain
}

// plainValue drops the differences of type that RabbitMQ ignores. Clients in
// different languages encode one value as text or as bytes, and as an integer or a float.
func plainValue(v any) any {
	switch v := v.(type) {
	case []byte:
		return string(v)
	case time.Time:
		return v.Unix()
	case float32:
		return plainValue(float64(v))
	case float64:
		if v == math.Trunc(v) && math.Abs(v) < 1<<63 {
			return int64(v)
		}
	}
	return v
}
