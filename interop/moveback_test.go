package interop

import (
	"testing"

	amqp "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/internal/server/admin/rabbit"
)

// letterScene has the queues "jobs" and "other", whose dead letters go to "dead".
type letterScene struct {
	client
	api     api
	letters int
}

func newLetterScene(t *testing.T, deadArgs table) *letterScene {
	node := startLoneDrover(t)
	s := &letterScene{client: dial(t, node.urls[0]), api: node.api}
	s.queue("dead", deadArgs)
	for _, name := range []string{"jobs", "other"} {
		s.queue(name, table{"x-dead-letter-exchange": "", "x-dead-letter-routing-key": "dead"})
	}
	return s
}

func (s *letterScene) kill(queue string, m amqp.Publishing) {
	s.sendMessage("", queue, m)
	must(s.t, s.take(queue).Reject(false))
	s.letters++
	eventually(s.t, "the letter has arrived", func() bool { state, _ := s.inspect("dead"); return state.Messages == s.letters })
}

func (s *letterScene) moveBack() (answer rabbit.MovedBack) {
	s.api.do(s.t, "POST /api/queues/%2F/dead/move-back", `{}`, &answer)
	answer.Total = 0
	return answer
}

func TestMoveBackTriesALetterOnceThoughItsPriorityPutsItFirstAgain(t *testing.T) {
	t.Parallel()
	s := newLetterScene(t, nil)
	s.kill("jobs", amqp.Publishing{Priority: 9})
	for range 50 {
		s.kill("other", amqp.Publishing{})
	}
	failing := s.another().consume("jobs")
	go func() {
		for d := range failing {
			_ = d.Reject(false) // This fails only at the test's end.
		}
	}()
	wantEqual(t, "the answer", s.moveBack(), rabbit.MovedBack{Moved: 51})
	eventually(t, "the others are back", func() bool { state, _ := s.inspect("other"); return state.Messages == 50 })
}

func TestMoveBackFlagsNoOrdinaryMessageBehindABlockedKey(t *testing.T) {
	t.Parallel()
	s := newLetterScene(t, table{"x-group-header": "parcel"})
	for _, queue := range []string{"other", "jobs", "jobs"} {
		s.kill(queue, amqp.Publishing{Headers: table{"parcel": "A"}})
	}
	must(t, errorOf(s.QueueDelete("other", false, false, false)))
	wantEqual(t, "the answer without an ordinary message", s.moveBack(), rabbit.MovedBack{Left: 1, Waiting: 2})
	s.sendMessage("", "dead", amqp.Publishing{Body: []byte("ordinary"), Headers: table{"parcel": "B"}})
	wantEqual(t, "the answer", s.moveBack(), rabbit.MovedBack{Left: 1, Untouched: 3})
	s.take("dead")
	d := s.take("dead")
	wantEqual(t, "the message and its flag", [2]any{string(d.Body), d.Redelivered}, [2]any{"ordinary", false})
}

func TestMoveBackCountsTheLettersThatWaitForARetry(t *testing.T) {
	t.Parallel()
	s := newLetterScene(t, table{"x-delayed-retry-type": "all", "x-delayed-retry-min": 3_600_000})
	s.kill("jobs", amqp.Publishing{})
	must(t, s.take("dead").Reject(true))
	eventually(t, "it has gone back", func() bool { state, _ := s.inspect("dead"); return state.Messages == 1 })
	wantEqual(t, "the answer", s.moveBack(), rabbit.MovedBack{Waiting: 1})
}
