package amqp

import (
	"math"
	"testing"
	"time"
)

func TestNumbersThatALibraryCannotDecodeAreSentInAnotherForm(t *testing.T) {
	now := time.Unix(1e9, 0).UTC()
	h := Properties{ContentType: "before", AppID: "after", Headers: Table{
		"nan": math.NaN(), "list": []any{float32(math.Inf(-1)), 1.5, now, Table{"early": time.Unix(-5, 0)}}, "millis": time.Unix(1e12, 0),
	}}.Encode()
	want := Properties{ContentType: "before", AppID: "after", Headers: Table{
		"nan": "NaN", "list": []any{"-Inf", 1.5, now, Table{"early": -5}}, "millis": int64(1e12),
	}}.Encode()
	same(t, h.Readable(BoundsNumbers|BoundsTimes), want)
	same(t, h.Readable(LacksTagL|BoundsDepth|BoundsItems), h)
	same(t, testing.AllocsPerRun(1, func() { want.Readable(BoundsNumbers | BoundsDepth) }), 0.0)
}

func TestPropertiesThatAreNotUTF8AreSentAsHeaders(t *testing.T) {
	h := Properties{ContentType: "é", CorrelationID: "\xff\xfe", ReplyTo: "q", MessageID: "\x80", AppID: "after"}.Encode()
	want := Properties{ContentType: "é", ReplyTo: "q", AppID: "after", Headers: Table{
		"x-correlation-id": []byte("\xff\xfe"), "x-message-id": []byte("\x80"),
	}}.Encode()
	same(t, h.Readable(NeedsUTF8), want)
	same(t, h.Readable(BoundsTimes), h)
	same(t, testing.AllocsPerRun(1, func() { want.Readable(NeedsUTF8) }), 0.0)

	const b = "\xff"
	h = Properties{ContentType: b, ContentEncoding: b, CorrelationID: b, ReplyTo: b, MessageID: b, Type: b, UserID: b, AppID: b, ClusterID: b}.Encode()
	same(t, len(h.Readable(NeedsUTF8)) <= h.ReadableBytesMax(), true)
}
