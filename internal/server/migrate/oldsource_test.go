package migrate

import (
	"reflect"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
)

func TestTheHeadersOfAFormerReleaseBecomeAMessagesState(t *testing.T) {
	with := func(headers amqp.Table) amqp.Header { return amqp.Properties{Headers: headers}.Encode() }
	for _, scene := range []struct {
		headers amqp.Table
		want    message
	}{
		{amqp.Table{"own": "kept"}, message{Moved: amqp.Moved{Header: with(amqp.Table{"own": "kept"})}}},
		{amqp.Table{outlivesHeader: false, ttlLeftHeader: int64(7)}, message{Moved: amqp.Moved{Flags: amqp.OutlivesTTL, TTLSecondsLeft: 7, Header: with(nil)}}},
		{amqp.Table{sectionsHeader: true}, message{Moved: amqp.Moved{Header: with(nil)}, isConverted: true}},
		{amqp.Table{sectionsHeader: []byte{1}, diedInHeader: "q"}, message{Moved: amqp.Moved{DiedIn: "q", Header: with(amqp.Table{amqp.SectionsField: []byte{1}})}}},
	} {
		m := message{Moved: amqp.Moved{Header: with(scene.headers)}}
		if m.takeStateFromHeaders(); !reflect.DeepEqual(m, scene.want) {
			t.Errorf("%v gives %+v", scene.headers, m.Moved)
		}
	}
}
