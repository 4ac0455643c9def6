package amqp

import (
	"bytes"
	"encoding/json"
	"math"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/google/go-cmp/cmp"
)

var everyType = Table{
	"t": true, "b": int8(-1), "B": uint8(200), "s": int16(-2), "u": uint16(60000), "I": int32(-3), "i": uint32(4e9),
	"l": int64(-4), "f": float32(1.5), "d": 2.5, "D": Decimal{2, -314}, "S": "text", "x": []byte{0, 1},
	"T": time.Unix(1700000000, 0).UTC(), "V": nil, "A": []any{int32(1), "two", []any{}}, "F": Table{"in": Table{}},
}

var everyProperty = Properties{
	ContentType: "a", ContentEncoding: "b", Headers: everyType, DeliveryMode: 2, Priority: new(uint8(3)), CorrelationID: "c", ReplyTo: "d",
	Expiration: "1500", MessageID: "e", Timestamp: 4, Type: "f", UserID: "g", AppID: "h", ClusterID: "i",
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func same(t *testing.T, got, want any) {
	t.Helper()
	if diff := cmp.Diff(want, got); diff != "" {
		t.Fatalf("(-want +got)\n%s", diff)
	}
}

func payloadOf(frame []byte) []byte { return frame[frameStartBytes : len(frame)-1] }

func TestTableKeepsItsTypesThroughCBOR(t *testing.T) {
	var got struct{ Full, Empty Table }
	if err := cbor.Unmarshal(must(cbor.Marshal(struct{ Full, Empty Table }{Full: everyType})), &got); err != nil {
		t.Fatal(err)
	}
	same(t, got.Full, everyType)
	same(t, got.Empty, Table(nil))
}

func TestTableBytes(t *testing.T) {
	same(t, string(must(Table{"b": int16(1), "a": "x"}.MarshalBinary())), "\x01aS\x00\x00\x00\x01x\x01bs\x00\x01")
	var got Table
	if err := got.UnmarshalBinary([]byte("\x01aL\x00\x00\x00\x00\x00\x00\x00\x07\x01at\x01")); err != nil {
		t.Fatal(err)
	}
	same(t, got, Table{"a": int64(7)})
}

func TestBadTablesAreRefused(t *testing.T) {
	deep := Table{}
	for range depthMax + 1 {
		deep = Table{"": deep}
	}
	for name, raw := range map[string]string{
		"deep": string(must(deep.MarshalBinary())), "unknown type": "\x01a?", "no value": "\x01a",
		"huge string": "\x01aS\xff\xff\xff\xff", "short array item": "\x01aA\x00\x00\x00\x01I\x00\x00\x00\x00",
	} {
		if new(Table).UnmarshalBinary([]byte(raw)) == nil {
			t.Errorf("%s: accepted", name)
		}
	}
	for _, table := range []Table{{"a": struct{}{}}, {strings.Repeat("k", 256): 1}} {
		if _, err := table.MarshalBinary(); err == nil {
			t.Errorf("%v: encoded", table)
		}
	}
}

func TestEqual(t *testing.T) {
	if !(Table{"a": int8(1), "b": []any{Table{"c": uint32(2)}}, "d": math.NaN()}).Equal(Table{"a": 1, "b": []any{Table{"c": int64(2)}}, "d": math.NaN()}) {
		t.Error("widths matter")
	}
	for a, x := range everyType {
		for b, y := range everyType {
			if EqualValues(x, y) != (a == b) {
				t.Errorf("%s against %s", a, b)
			}
		}
	}
}

func TestJSON(t *testing.T) {
	const text = `{"a":[1.5,null,{"b":true}],"big":9007199254740993,"s":"x"}`
	var got Table
	if err := json.Unmarshal([]byte(text), &got); err != nil {
		t.Fatal(err)
	}
	same(t, got, Table{"a": []any{1.5, nil, Table{"b": true}}, "big": int64(9007199254740993), "s": "x"})
	same(t, string(must(json.Marshal(got))), text)
	same(t, string(must(json.Marshal(Table(nil)))), "{}")
	same(t, string(must(json.Marshal(Table{"x": []byte("y"), "n": math.NaN()}))), `{"n":null,"x":"y"}`)
}

func TestProperties(t *testing.T) {
	h := everyProperty.Encode()
	same(t, h.Check(), nil)
	same(t, must(ParseProperties(h)), everyProperty)
	same(t, []string{string(h.ReplyTo()), string(h.UserID())}, []string{"d", "g"})
	for text, want := range map[string]time.Duration{"1500": 1500 * time.Millisecond, "0": 0, "": -1, "-1": -1, "1s": -1, "999999999999999": -1} {
		if ttl, ok := (Properties{Expiration: text}).Encode().TTL(); ok != (want >= 0) || ok && ttl != want {
			t.Errorf("expiration %q: %v, %v", text, ttl, ok)
		}
	}
	for n := range len(h) {
		if h[:n].Check() == nil {
			t.Fatalf("accepted the first %d bytes", n)
		}
	}
}

func TestWithFieldLeavesOtherBytes(t *testing.T) {
	const before, unsorted, after = "\xb0\x00\x01a", "\x01zt\x07\x01aV", "\x02"
	h := Header(before + "\x00\x00\x00\x07" + unsorted + after)
	with := h.WithField("n", int8(1)).WithField("n", int8(2))
	same(t, string(with), before+"\x00\x00\x00\x0b"+unsorted+"\x01nb\x02"+after)
	same(t, with.WithoutField("n"), h)
	same(t, must(ParseProperties(Properties{AppID: "a"}.Encode().WithField("n", "v"))), Properties{AppID: "a", Headers: Table{"n": "v"}})
	if v, ok := with.Field("n"); !ok || v != int8(2) {
		t.Errorf("Field gave %v, %v", v, ok)
	}
}

func TestMessage(t *testing.T) {
	m := NewMessage("ex", "key", nil, []byte("body")).WithHeader(everyProperty.Encode())
	same(t, []string{string(m.Exchange()), string(m.RoutingKey()), string(m.Body())}, []string{"ex", "key", "body"})
	same(t, must(m.Properties()), everyProperty)
	if len(m[:9].Header()) != 0 || len(Message(nil).Header()) != 0 {
		t.Error("a truncated message has a header")
	}
}

// filled returns a method whose fields all have values.
func filled(blank func() Method) Method {
	m := blank()
	v := reflect.ValueOf(m).Elem()
	for i := range v.NumField() {
		switch f := v.Field(i); f.Kind() {
		case reflect.Bool:
			f.SetBool(true)
		case reflect.String:
			f.SetString(v.Type().Field(i).Name)
		case reflect.Map:
			f.Set(reflect.ValueOf(everyType))
		default:
			f.SetUint(uint64(i + 1))
		}
	}
	return m
}

func TestEveryMethodRoundTrips(t *testing.T) {
	same(t, len(methodsByID), len(allMethods))
	for _, blank := range allMethods {
		m := filled(blank)
		payload := payloadOf(AppendMethod(nil, 1, m))
		got, err := ParseMethod(payload)
		same(t, err, (*Error)(nil))
		same(t, got, m)
		for _, bad := range [][]byte{payload[:len(payload)-1], append(payload, 0)} {
			if _, err := ParseMethod(bad); err == nil || err.Code != FrameError {
				t.Errorf("%T of the wrong length: %v", m, err)
			}
		}
	}
}

func TestHotPathsMatchTheStructs(t *testing.T) {
	frame := func(m Method) []byte { return AppendMethod(nil, 7, m) }
	same(t, AppendConfirm(nil, 7, 9, true, true), frame(&BasicAck{9, true}))
	same(t, AppendConfirm(nil, 7, 9, false, true), frame(&BasicNack{9, true, false}))
	same(t, AppendDeliver(nil, 7, "c", 9, true, []byte("e"), []byte("k")), frame(&BasicDeliver{"c", 9, true, "e", "k"}))
	p, _ := ParsePublish(payloadOf(frame(&BasicPublish{"e", "k", true, false})))
	same(t, p, Publish{[]byte("e"), []byte("k"), true, false})
	for m, want := range map[Method]Settle{&BasicAck{9, true}: {9, true, false}, &BasicNack{9, false, true}: {9, false, true}, &BasicReject{9, true}: {9, false, true}} {
		got, _ := ParseSettle(payloadOf(frame(m)))
		same(t, got, want)
	}
}

func TestHotPathsDoNotAllocate(t *testing.T) {
	m := NewMessage("ex", "key", everyProperty.Encode(), make([]byte, 10000))
	publish, ack := AppendMethod(nil, 1, &BasicPublish{Exchange: "e"}), AppendMethod(nil, 1, &BasicAck{})
	buffer := make([]byte, 0, 20000)
	same(t, testing.AllocsPerRun(10, func() {
		exchange, key, header, body := m.Parts()
		AppendConfirm(AppendDeliver(buffer, 1, "c", 1, false, exchange, key), 1, 1, true, false)
		f, _, _ := CutFrame(AppendContent(buffer, 1, header, body, FrameBytesMin), FrameBytesMin)
		ParseContentHeader(f.Payload)
		header.TTL()
		header.Field("absent")
		ParsePublish(payloadOf(publish))
		ParseSettle(payloadOf(ack))
	}), 0.0)
}

func TestContentFitsTheFrameLimit(t *testing.T) {
	body := bytes.Repeat([]byte("0123456789"), 1000)
	var joined []byte
	for b := AppendContent(nil, 1, Header{0, 0}, body, FrameBytesMin); len(b) > 0; {
		f, size, err := CutFrame(b, FrameBytesMin)
		if err != nil || size > FrameBytesMin {
			t.Fatal(size, err)
		}
		if b = b[size:]; f.Type == FrameBody {
			joined = append(joined, f.Payload...)
		}
	}
	same(t, joined, body)
}
