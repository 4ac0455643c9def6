package amqp

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestJSONThatWouldChangeIsRefused(t *testing.T) {
	for text, want := range map[string]string{
		`{"a": 9223372036854775808}`:        "64-bit integer",
		`{"a": [{"b": 1e999}]}`:             "floating-point",
		`{"a": 1e-999}`:                     "floating-point",
		`{"a": 1234567890123456789.0}`:      "floating-point",
		`{"a": 0.1234567890123456789012}`:   "floating-point",
		`{"a": 1, "b": {}, "a": 2}`:         "twice",
		`{"a": "\ud83d!"}`:                  "half of a character",
		`{"a": "\ud83d\ude00\uDE00"}`:       "half of a character",
		"{\"a\": \"\xff\"}":                 "not UTF-8",
		`{"a": 1} {"b": 2}`:                 "after top-level value",
		`[-9223372036854775808, -0.0, 0e5]`: "",
		`[0.1, 1.0, 1.50, 2E-7, 0.10000000000000001, 1.00000000000000005551e-01]`: "",
		`{"a": {"a": "\ud83d\ude00 \\ud83d"}, "b": [{"a": 1}, {"a": 1}]}`:         "",
	} {
		if err := CheckJSON([]byte(text)); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", text, err, want)
		}
	}
}

func TestNumbersKeepTheirDigitsAndTheirKindInJSON(t *testing.T) {
	const text = `{"a":[1234567890123456789,1,1.0,-0.0,0.1,100000000000000000000.0,1e+21]}`
	var table Table
	err := json.Unmarshal([]byte(text), &table)
	if got, _ := json.Marshal(table); string(got) != text {
		t.Errorf("got %s, %v", got, err)
	}
	if got, _ := json.Marshal(Table{"d": Decimal{Value: 7, Scale: 30}}); string(got) != `{"d":7e-30}` {
		t.Errorf("got %s", got)
	}
}
