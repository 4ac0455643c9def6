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
