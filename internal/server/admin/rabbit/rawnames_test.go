package rabbit

import (
	"encoding/json"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
)

func TestAnExportKeepsArgumentsThatJSONWouldChange(t *testing.T) {
	for _, args := range []amqp.Table{{"x-dead-letter-routing-key": "\xe9chec"}, {"blob": make([]byte, 100_000)}} {
		var q exportedQueue
		var x exportedExchange
		queueText, _ := ExportQueue(&meta.Queue{Name: "q", Args: args})
		exchangeText, _ := json.Marshal(newExportedExchange(meta.Exchange{Name: "x", Args: args}))
		if json.Unmarshal(queueText, &q) != nil || json.Unmarshal(exchangeText, &x) != nil || !q.exact().Arguments.Equal(args) || !x.exact().Arguments.Equal(args) {
			t.Errorf("the arguments are changed in %.200s or %.200s", queueText, exchangeText)
		}
	}
}
