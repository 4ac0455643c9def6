package migrate

import (
	"errors"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
)

func TestAMessageThatAPreviewLacksIsNotMoved(t *testing.T) {
	p := &preview{bodies: map[uint64][]previewed{digestOf([]byte("fre"), []byte("sh")): {{}}, digestOf([]byte("worn")): {{mayRepeat: true}}}}
	var batch []message
	for _, body := range []string{"fresh", "worn", "fresh", "urgent"} {
		m := message{Moved: amqp.Moved{Header: amqp.Properties{}.Encode(), Body: []byte(body)}, mayRepeat: true}
		p.undo(&m, false)
		batch = append(batch, m)
	}
	if n, err := new(Job).wholeAfter(batch); n != 2 || err != nil || batch[0].mayRepeat || !batch[1].mayRepeat {
		t.Errorf("%d may move (%v) of %+v", n, err, batch)
	}
	for _, rest := range [][]message{batch[2:], batch[3:]} {
		if _, err := new(Job).wholeAfter(rest); !errors.Is(err, errUnseen) {
			t.Errorf("%q ends with %v", rest[0].Body, err)
		}
	}
}
