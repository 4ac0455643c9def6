package rabbit

import (
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
)

func TestBindingsThatJSONShowsAlikeHaveKeysOfTheirOwn(t *testing.T) {
	seen := map[string]any{}
	for _, v := range []any{"\xff", "\xfe", "\ufffd", []byte{0xfd}, []byte{0xfc}, int64(2), 2.0} {
		key := propertiesKey(meta.Binding{Args: amqp.Table{"k": v}})
		if other, isTaken := seen[key]; isTaken {
			t.Errorf("%#v and %#v share the key %s", v, other, key)
		}
		seen[key] = v
	}
}
