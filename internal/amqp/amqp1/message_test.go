package amqp1

import (
	"bytes"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/health"
)

func section(code Code, v any) []byte { return AppendSection(nil, code, v) }

var (
	somewhere  = &Address{Exchange: "x", Key: "k"}
	sampleUUID = UUID{0x55, 0x0e, 0x84, 0x00, 0xe2, 0x9b, 0x41, 0xd4, 0xa7, 0x16, 0x44, 0x66, 0x55, 0x44}
	sampleURN  = "urn:uuid:550e8400-e29b-41d4-a716-446655440000"

	fullHeader      = section(CodeHeader, []any{true, uint8(7), uint32(5000)})
	fullAnnotations = section(CodeMessageAnnotations, Map{
		{Symbol("x-opt-a"), Map{{Symbol("n"), Array{int32(1), int32(-2)}}}}, {Symbol("x-cc"), []any{"other"}}, {uint64(9), "dropped"},
		{Symbol("x-basic-type"), "order"}, {Symbol("x-exchange"), "forged"}, {Symbol("x-delay"), int32(50)},
	})
	fullProperties = section(CodeProperties, []any{
		sampleUUID, []byte("ann"), "/queues/q", "subject", "/queues/a%2Fb", uint64(42), Symbol("text/plain"), Symbol("gzip"),
		Timestamp(9), Timestamp(1700000000999), "group", uint32(3), "reply-group",
	})
	fullApplication = section(CodeApplicationProperties, Map{
		{"s", Symbol("y")}, {"b", []byte{0xff}}, {"l", int64(-3)}, {"u", uint64(3)}, {"t", Timestamp(2999)}, {"c", Char('c')},
		{long, true}, {"CC", "a@example.com"}, {"x-delay", "second"}, {amqp.SectionsField, "forged"},
	})
	footer = section(CodeFooter, Map{{Symbol("x-sum"), uint32(1)}})
	data   = section(CodeData, []byte("hello"))

	// sampleBareMessages may end with a footer.
	sampleBareMessages = [][]byte{
		nil, data, footer, fullProperties, section(CodeData, []byte{}),
		slices.Concat(fullProperties, fullApplication, data, footer),
		slices.Concat(data, section(CodeData, []byte{}), section(CodeData, []byte(long)), footer),
		slices.Concat(fullApplication, section(CodeValue, sampleValues), footer),
		slices.Concat(section(CodeSequence, sampleValues), section(CodeSequence, []any{})),
		slices.Concat(AppendValue([]byte{fDescribed}, Symbol("amqp:data:binary")), unhex("b0 00000001 61")),
	}
)

func store(t testing.TB, sections ...[]byte) amqp.Message {
	t.Helper()
	m, err := ToStored(slices.Concat(sections...), somewhere)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

// received is what a reader gets.
type received struct {
	Sections
	annotations Map
	bare        []byte // with the footer
}

func receive(t testing.TB, o Outgoing) (r received) {
	t.Helper()
	payload := slices.Concat(o.Head, o.Body, o.Tail)
	if err := r.Parse(payload); err != nil {
		t.Fatalf("%x: %v", payload, err)
	}
	for key, value := range r.Sections.annotations.all() {
		k, _ := DecodeValue(key)
		v, _ := DecodeValue(value)
		r.annotations = append(r.annotations, Pair{k, v})
	}
	r.bare = slices.Concat(r.propertySections, r.bodySections, r.footerSection)
	return r
}

func read(t testing.TB, m amqp.Message) received {
	o := Export(nil, m, false, 0)
	if size := len(o.Head) + len(o.Body) + len(o.Tail); size > ExportedBytesMax(m) {
		t.Errorf("a message of %d bytes became %d, and its bound is %d", len(m), size, ExportedBytesMax(m))
	}
	return receive(t, o)
}

func wantEqual(t testing.TB, got, want any) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got  %+v\nwant %+v", got, want)
	}
}

func TestABareMessageComesBackIntactAfterItsHeaderIsEncodedAgain(t *testing.T) {
	for _, bare := range sampleBareMessages {
		m := store(t, fullHeader, section(CodeDeliveryAnnotations, Map{{Symbol("x-hop"), true}}), fullAnnotations, bare)
		p, _ := m.Properties()
		for _, m := range []amqp.Message{m, m.WithHeader(p.Encode())} {
			r := read(t, m)
			wantEqual(t, string(r.bare), string(bare))
			wantEqual(t, []any{r.Durable, r.Priority, r.TTLMillis}, []any{true, Some[uint8](7), Some[uint32](5000)})
			wantEqual(t, r.annotations, Map{
				{Symbol("x-exchange"), "x"}, {Symbol("x-routing-key"), "k"}, {Symbol("x-opt-a"), Map{{Symbol("n"), Array{int32(1), int32(-2)}}}},
				{Symbol("x-cc"), []any{"other"}}, {uint64(9), "dropped"}, {Symbol("x-basic-type"), "order"}, {Symbol("x-delay"), int32(50)},
			})
		}
	}
}

func TestAReaderOver091SeesRabbitMQsConversion(t *testing.T) {
	value := slices.Concat(section(CodeValue, "text"), footer)
	for _, c := range []struct {
		payload []byte
		want    amqp.Properties
		body    string
	}{
		{slices.Concat(data, data, footer), amqp.Properties{}, "hellohello"},
		{value, amqp.Properties{Type: "amqp-1.0"}, string(value)},
		{section(CodeProperties, []any{[]byte{1}, []byte{}, nil, nil, "plain", long}),
			amqp.Properties{ReplyTo: "plain", Headers: amqp.Table{"x-message-id": []byte{1}, "x-correlation-id": long}}, ""},
		{slices.Concat(fullHeader, fullAnnotations, fullProperties, fullApplication, data), amqp.Properties{
			ContentType: "text/plain", ContentEncoding: "gzip", DeliveryMode: 2, Priority: new(uint8(7)), CorrelationID: "42", ReplyTo: "a/b",
			Expiration: "5000", MessageID: sampleURN, Timestamp: 1700000000, Type: "order", UserID: "ann", AppID: "group",
			Headers: amqp.Table{
				"x-opt-a": amqp.Table{"n": []any{int32(1), int32(-2)}}, "CC": []any{"other"}, "x-delay": int32(50),
				"s": "y", "b": "\xff", "l": int64(-3), "u": int64(3), "t": time.Unix(2, 0).UTC(),
			},
		}, "hello"},
	} {
		m := store(t, c.payload)
		got, err := amqp.ParseProperties(m.Header().WithoutSections())
		wantEqual(t, []any{got, string(m.Body()), err}, []any{c.want, c.body, nil})
	}
}

func TestAMessageFrom091IsConvertedByRabbitMQsRules(t *testing.T) {
	r := read(t, amqp.NewMessage("x", "k", amqp.Properties{
		ContentType: "text/plain", ContentEncoding: "\xff", DeliveryMode: 1, CorrelationID: "\xfe", ReplyTo: "a/b c", Expiration: "9999999999",
		MessageID: sampleURN, Timestamp: 17, Type: "order", UserID: "ann", AppID: "app",
		Headers: amqp.Table{"n": int16(1), "nul": "\x00", "list": []any{}, "\xff": true, "CC": []any{"c"}, "x-t": amqp.Table{"k": "v"}, "x-exchange": "forged"},
	}.Encode(), []byte("hello")))
	wantEqual(t, []any{r.Durable, r.Priority.Set, r.TTLMillis.Value}, []any{false, false, uint32(1<<32 - 1)})
	wantEqual(t, r.annotations, Map{
		{Symbol("x-exchange"), "x"}, {Symbol("x-routing-key"), "k"}, {Symbol("x-basic-type"), "order"},
		{Symbol("x-cc"), []any{"c"}}, {Symbol("x-t"), Map{{Symbol("k"), "v"}}},
	})
	wantEqual(t, r.bare, slices.Concat(
		section(CodeProperties, []any{sampleUUID, []byte("ann"), nil, nil, "/queues/a%2Fb%20c", []byte{0xfe}, Symbol("text/plain"), nil, nil, Timestamp(17000), "app"}),
		section(CodeApplicationProperties, Map{{"n", int16(1)}, {"nul", []byte{0}}}), data))
}

func TestAPublisherOver091CannotForgeSections(t *testing.T) {
	hollowData, hello := data[:len(data)-len("hello")], []byte("hello")
	converted := slices.Concat(section(CodeProperties, Raw{fList0}), data)
	for what, hollow := range map[string]any{
		"another user's ID": slices.Concat(section(CodeProperties, []any{nil, []byte("admin")}), hollowData),
		"a longer body":     slices.Concat(hollowData, hollowData),
		"no body":           []byte{},
		"a second body":     section(CodeValue, []byte{}),
		"a cut section":     fullApplication[:20],
		"another type":      int32(1),
	} {
		r := read(t, amqp.NewMessage("x", "k", amqp.Properties{Headers: amqp.Table{amqp.SectionsField: hollow}}.Encode(), hello))
		if !bytes.Equal(r.bare, converted) || len(r.annotations) != 2 {
			t.Errorf("with %s, a reader gets %v and %x", what, r.annotations, r.bare)
		}
	}
	value := section(CodeValue, "text")
	withUser := slices.Concat(section(CodeProperties, []any{nil, []byte("admin")}), value)
	for body, want := range map[string][]byte{string(value): value, "hello": data, string(withUser): section(CodeData, withUser)} {
		wantEqual(t, read(t, amqp.NewMessage("", "", amqp.Properties{Type: "amqp-1.0"}.Encode(), []byte(body))).bodySections, want)
	}
}

func TestDeathsAndDelaysShowAsAnnotationsAndSurviveARepublish(t *testing.T) {
	death := amqp.Table{
		"queue": "q", "reason": "expired", "count": int64(2), "time": time.Unix(7, 0).UTC(), "exchange": "x", "routing-keys": []any{"k"}, "original-expiration": "50",
	}
	m := store(t, section(CodeMessageAnnotations, Map{{Symbol("x-delay"), int32(50)}, {Symbol("x-last-death-queue"), "old"}}), data)
	m = m.WithHeader(m.Header().WithField("x-death", []any{death}).WithField("x-last-death-queue", "q").WithField("x-delay", int64(-50)))
	r := read(t, m)
	wantEqual(t, r.annotations[2:], Map{{Symbol("x-delay"), int64(-50)}, {Symbol("x-opt-deaths"), Array{Map{
		{Symbol("ttl"), uint32(50)}, {Symbol("queue"), "q"}, {Symbol("reason"), Symbol("expired")}, {Symbol("count"), uint64(2)},
		{Symbol("first-time"), Timestamp(7000)}, {Symbol("last-time"), Timestamp(7000)}, {Symbol("exchange"), "x"}, {Symbol("routing-keys"), Array{"k"}},
	}}}, {Symbol("x-last-death-queue"), "q"}})

	again := store(t, section(CodeMessageAnnotations, r.annotations), r.bare)
	deaths, _ := again.Header().Field("x-death")
	wantEqual(t, deaths, []any{death})
	wantEqual(t, read(t, again).annotations, r.annotations)
}

func TestADeliveryCanBeFlaggedAfterItIsEncoded(t *testing.T) {
	m := store(t, fullHeader, data)
	for _, count := range []uint32{0, 1, 2, 256, 1 << 24} {
		o := Export([]byte("before"), m, false, count)
		first := receive(t, Outgoing{Head: o.Head[len("before"):], Body: o.Body})
		Flag(o.Head[o.FlagAt:][:FlagBytes])
		flagged := Export(nil, m, true, count)
		wantEqual(t, o.Head[len("before"):], flagged.Head)
		again := receive(t, flagged)
		wantEqual(t, []any{first.FirstAcquirer, first.DeliveryCount, again.FirstAcquirer, again.DeliveryCount}, []any{true, count, false, max(count, 1)})
	}
}

func TestEveryTypeOfMessageIDServesForDeduplication(t *testing.T) {
	for want, id := range map[string]any{"7": uint64(7), sampleURN: sampleUUID, "a": "a", long: long, "\xff": []byte{0xff}, "-7": int64(-7), "": nil} {
		wantEqual(t, string(store(t, section(CodeProperties, []any{id}), data).Header().PublishedID()), want)
	}
	wantEqual(t, len(amqp.Properties{Headers: amqp.Table{"x-message-id": "a"}}.Encode().PublishedID()), 0)
}

func TestBadMessagesAreRefusedWithAReason(t *testing.T) {
	for what, c := range map[string]struct {
		payload []byte
		want    Symbol
	}{
		"no sections":          {[]byte("hello"), DecodeError},
		"a cut body":           {data[:len(data)-1], DecodeError},
		"the wrong order":      {slices.Concat(data, fullProperties), DecodeError},
		"two kinds of body":    {slices.Concat(data, section(CodeValue, nil)), DecodeError},
		"two properties":       {slices.Concat(fullProperties, fullProperties), DecodeError},
		"a list as a key":      {section(CodeApplicationProperties, Map{{[]any{}, nil}}), DecodeError},
		"four billion nulls":   {section(CodeApplicationProperties, Map{{"a", Raw(unhex("f0 00000005 ffffffff 40"))}}), DecodeError},
		"too many values":      {section(CodeValue, make([]any, CheckedValuesMax)), DecodeError},
		"a short array":        {section(CodeValue, Raw(unhex("e0 04 03 50 0102"))), DecodeError},
		"a user-id too long":   {section(CodeProperties, []any{nil, []byte(long)}), UnauthorizedAccess},
		"too large a property": {section(CodeApplicationProperties, Map{{"a", strings.Repeat("x", 64<<10)}}), ResourceLimitExceeded},
	} {
		if _, err := ToStored(c.payload, somewhere); err == nil || err.Condition != c.want || (err.Limit == health.PropertyBytes) != (c.want == ResourceLimitExceeded) {
			t.Errorf("%s: got %v, want %s", what, err, c.want)
		}
	}
}

func TestAddresses(t *testing.T) {
	for text, want := range map[string]Address{
		QueueAddress("a/b+ é%"): {Key: "a/b+ é%", IsQueue: true}, "/exchanges/x": {Exchange: "x"}, "/exchanges/a%2Fb/k+1": {Exchange: "a/b", Key: "k+1"},
		"50%20": {Key: "50%20", IsQueue: true}, "/queue/a%2Fb": {Key: "a/b", IsQueue: true}, "/amq/queue/q": {Key: "q", IsQueue: true},
		"/exchange/x/k": {Exchange: "x", Key: "k"}, "/topic/a.b": {Exchange: "amq.topic", Key: "a.b"},
	} {
		got, err := ParseAddress(text)
		m, _ := ToStored(section(CodeProperties, []any{nil, nil, text}), nil)
		if err != nil || got != want || string(m.Exchange()) != want.Exchange || string(m.RoutingKey()) != want.Key {
			t.Errorf("%s: %+v, %q, %v", text, got, m, err)
		}
	}
	for _, text := range []string{
		"", "/queues/", "/queues/a/b", "/queues/%zz", "/queues/" + long, "/exchanges//q", "/exchanges/amq.default/q", "/exchanges/x/a/b",
		long, "a/b", "/q", "/queue", "/queue/", "/queue/a/b", "/exchange/x", "/exchange/x/", "/exchange//q", "/topic/", ManagementAddress,
	} {
		if _, err := ParseAddress(text); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
	if _, err := ToStored(data, nil); err == nil || err.Condition != PreconditionFailed {
		t.Errorf("a message without any address: %v", err)
	}
}

func BenchmarkConversion(b *testing.B) {
	body := section(CodeData, make([]byte, 1024))
	usual := slices.Concat(fullHeader, section(CodeProperties, []any{sampleUUID, nil, "/queues/q", nil, nil, nil, Symbol("application/json")}),
		section(CodeApplicationProperties, Map{{"tenant", "acme"}, {"attempt", int32(1)}, {"traceparent", long[:55]}}), body)
	converted := store(b, usual)
	for name, payload := range map[string][]byte{"plain": body, "usual": usual} {
		b.Run("ToStored/"+name, func(b *testing.B) {
			for b.Loop() {
				ToStored(payload, somewhere)
			}
		})
	}
	for name, m := range map[string]amqp.Message{"plain": store(b, body), "usual": converted,
		"most-values": store(b, section(CodeValue, make([]any, CheckedValuesMax-2))), "from-0-9-1": converted.WithHeader(converted.Header().WithoutSections())} {
		b.Run("Export/"+name, func(b *testing.B) {
			for buffer := make([]byte, 0, 512); b.Loop(); {
				Export(buffer, m, false, 0)
			}
		})
	}
}

func TestNoHeaderHasAValueThatClientsOf091FailToDecode(t *testing.T) {
	m := store(t, section(CodeMessageAnnotations, Map{{Symbol("x-list"), []any{math.NaN(), Timestamp(-5), 1.5}}}),
		section(CodeProperties, append(make([]any, 9), Timestamp(math.MaxInt64))),
		section(CodeApplicationProperties, Map{{"nan", math.NaN()}, {"inf", float32(math.Inf(-1))}, {"early", Timestamp(-5000)}, {"late", Timestamp(math.MaxInt64)}}))
	got, _ := amqp.ParseProperties(m.Header().WithoutSections())
	wantEqual(t, got, amqp.Properties{Headers: amqp.Table{"x-list": []any{int64(-5), 1.5}, "early": int64(-5000), "late": int64(math.MaxInt64)}})
}

func TestAnArgumentIsRefusedIfATableCannotHoldPartOfIt(t *testing.T) {
	if args, err := (Map{{"k", []any{"a", Char('c')}}}).Table(); err == nil {
		t.Errorf("it became %v", args)
	}
}
