package mqtt

import (
	"bytes"
	"strings"
	"testing"

	"github.com/eclipse/paho.mqtt.golang/packets"

	"github.com/drover-mq/drover/internal/amqp"
)

func TestFiltersMatchAsTheStandardSays(t *testing.T) {
	for _, c := range []struct {
		filter, topic string
		matches       bool
	}{
		{"a/b", "a/b", true}, {"a/b", "a.b", false}, {"a/b", "a/b/", false}, {"a/b/", "a/b", false},
		{"a/#", "a", true}, {"a/#", "a/b/c", true}, {"a/#", "ab", false}, {"#", "/", true},
		{"a/+", "a", false}, {"a/+", "a/", true}, {"+/+", "/a", true}, {"+", "/a", false}, {"a/+/c", "a/10.0.0.1/c", true},
		{"#", "$SYS/a", false}, {"+/a", "$SYS/a", false}, {"$SYS/#", "$SYS/a", true},
	} {
		bindingKey, err := BindingKey(c.filter)
		m, _ := NewMessage(c.topic, 0, nil)
		key := string(m.RoutingKey())
		if err != nil || Matches(bindingKey, key) != c.matches {
			t.Errorf("%q and %q: %v, want %t", c.filter, c.topic, err, c.matches)
		}
		if prefix, isExact := LiteralPrefix(bindingKey); c.matches && (!strings.HasPrefix(key, prefix) || isExact && key != prefix) {
			t.Errorf("%q has the prefix %q, and matches %q", c.filter, prefix, key)
		}
	}
	for _, filter := range []string{"", "a/#/b", "a#", "a/b+", "a/*", strings.Repeat("a", 256)} {
		if key, err := BindingKey(filter); err == nil {
			t.Errorf("%q has the key %q", filter, key)
		}
	}
}

func TestMalformedPacketsAreRefused(t *testing.T) {
	for name, packet := range map[string]string{
		"QoS 3": "\x36\x05\x00\x01a\x00\x01", "a SUBSCRIBE with DUP": "\x8a\x06\x00\x01\x00\x01a\x00", "no identifier": "\x32\x05\x00\x01a\x00\x00", "no topic": "\x30\x02\x00\x00", "not UTF-8": "\x30\x03\x00\x01\xff",
		"a topic past the end": "\x30\x03\x00\x09a", "wrong flags": "\x80\x06\x00\x01\x00\x01a\x00", "no filter": "\x82\x02\x00\x01",
		"a filter with QoS 3": "\x82\x06\x00\x01\x00\x01a\x03", "a long ack": "\x40\x03\x00\x01\x00", "a CONNACK": "\x20\x02\x00\x00", "type 15": "\xf0\x00",
	} {
		if p, err := Parse([]byte(packet), false); err == nil {
			t.Errorf("%s: got %+v", name, p)
		}
	}
}

// FuzzParse also checks that whatever a client has published reaches a subscriber as it was, unless its topic would harm that.
func FuzzParse(f *testing.F) {
	for _, seed := range []string{
		"\x32\x08\x00\x03a/.\x00\x01x", "\x82\x06\x00\x01\x00\x01#\x01", "\xa2\x05\x00\x01\x00\x01+", "\x40\x02\x00\x01", "\xc0\x00",
		"\x10\x19\x00\x04MQTT\x04\xc6\x00\x3c\x00\x00\x00\x01w\x00\x00\x00\x01u\x00\x01p",
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		_, size, err := Measure(b)
		if err != nil || size == 0 || size > len(b) {
			return
		}
		if hello, err := ParseConnect(b[:size]); err == nil && (len(hello.ClientID) > ClientIDBytesMax || hello.ClientID == "" && !hello.IsClean) {
			t.Fatalf("took %+v", hello)
		}
		p, err := Parse(b[:size], false)
		if err != nil || p.Type != Publish {
			return
		}
		sent, err := packets.ReadPacket(bytes.NewReader(b))
		if err != nil {
			t.Fatal(err)
		}
		got, want := reread(t, p.Message), sent.(*packets.PublishPacket)
		if !bytes.Equal(got.Payload, want.Payload) || got.TopicName != want.TopicName && !strings.Contains(got.TopicName, "_") || QoSOf(p.Message) != min(want.Qos, 1) {
			t.Fatalf("%v became %v", want, got)
		}
	})
}

func reread(t *testing.T, m amqp.Message) *packets.PublishPacket {
	got, err := packets.ReadPacket(bytes.NewReader(append(AppendPublish(nil, m, Label{ID: 1}, false), m.Body()...)))
	if err != nil {
		t.Fatal(err)
	}
	return got.(*packets.PublishPacket)
}

func FuzzEveryRoutingKeyGivesAValidTopic(f *testing.F) {
	for _, seed := range []string{"", "a.b", "+.#", "\x00\xff", "\uffff"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, key string) {
		topic := reread(t, amqp.NewMessage(Exchange, key[:min(len(key), TopicBytesMax)], headers[1], nil)).TopicName
		if _, err := NewMessage(topic, 1, nil); err != nil {
			t.Fatalf("%q gives %q: %v", key, topic, err)
		}
	})
}

func TestAUserMayHaveColons(t *testing.T) {
	known := map[[2]string]bool{{"/", "aa:bb:cc"}: true, {"plugs", "dd:ee"}: true, {"a:b", "c"}: true}
	for login, want := range map[string][2]string{
		"aa:bb:cc": {"/", "aa:bb:cc"}, "/:aa:bb:cc": {"/", "aa:bb:cc"}, "plugs:dd:ee": {"plugs", "dd:ee"}, "a:b:c": {"a:b", "c"}, "x:y:z": {"x:y", "z"}, "x": {"/", "x"},
	} {
		p := packets.NewControlPacket(packets.Connect).(*packets.ConnectPacket)
		p.ProtocolName, p.ProtocolVersion, p.CleanSession, p.UsernameFlag, p.Username = "MQTT", 4, true, true, login
		hello, err := ParseConnect(encode(p))
		if err != nil {
			t.Fatal(err)
		}
		hello.Resolve(func(vhost, user string) bool { return known[[2]string{vhost, user}] })
		if got := [2]string{hello.VHost, hello.User}; got != want {
			t.Errorf("%q is read as %q, want %q", login, got, want)
		}
	}
}

func TestAPublishKeepsItsDUP(t *testing.T) {
	for _, first := range []byte{0x34, 0x34 | DupBit} {
		if p, err := Parse([]byte{first, 5, 0, 1, 't', 0, 1}, false); err != nil || p.QoS != 2 || p.IsDup != (first&DupBit != 0) {
			t.Errorf("%#x: %+v, %v", first, p, err)
		}
	}
}
