package amqp

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"strconv"
	"time"
)

// MarshalJSON writes the table as RabbitMQ's HTTP API does: always an object,
// with times as seconds and byte strings as text.
func (t Table) MarshalJSON() ([]byte, error) { return json.Marshal(toJSON(t)) }

// UnmarshalJSON reads an object. Whole numbers become int64, others float64.
func (t *Table) UnmarshalJSON(b []byte) error {
	*t = nil
	if string(b) == "[]" { // how old RabbitMQ versions export an empty table
		return nil
	}
	if string(b) == "{}" {
		return nil
	}
	var object map[string]any
	d := json.NewDecoder(bytes.NewReader(b))
	d.UseNumber()
	if err := d.Decode(&object); err != nil {
		return err
	}
	// The round trip holds the table to the limits of the wire.
	raw, err := fromJSON(object).(Table).MarshalBinary()
	if err != nil {
		return err
	}
	return t.UnmarshalBinary(raw)
}

func toJSON(v any) any {
	switch v := widen(v).(type) {
	case Table:
		object := make(map[string]any, len(v))
		for key, item := range v {
			object[key] = toJSON(item)
		}
		return object
	case []any:
		array := make([]any, len(v))
		for i, item := range v {
			array[i] = toJSON(item)
		}
		return array
	case []byte:
		return string(v)
	case time.Time:
		return v.Unix()
	case Decimal:
		f, _ := strconv.ParseFloat(fmt.Sprintf("%de-%d", v.Value, v.Scale), 64) // Its ten digits always fit.
		return f
	case float64:
		if math.IsNaN(v) || math.IsInf(v, 0) {
			return nil // JSON has no such numbers, and one odd argument must not break a listing
		}
		if v == math.Trunc(v) && math.Abs(v) < 1e21 { // Go would write it as an integer, and it would be read as one.
			return json.Number(strconv.FormatFloat(v, 'f', -1, 64) + ".0")
		}
	}
	return v
}

func fromJSON(v any) any {
	switch v := v.(type) {
	case map[string]any:
		for key, item := range v {
			v[key] = fromJSON(item)
		}
		return Table(v)
	case []any:
		for i, item := range v {
			v[i] = fromJSON(item)
		}
	case json.Number:
		if n, err := v.Int64(); err == nil {
			return n
		}
		f, _ := v.Float64() // out of range gives an infinity
		return f
	}
	return v
}
