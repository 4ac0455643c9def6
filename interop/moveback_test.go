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
	wantEqual(s.t, "it says why some are left", answer.LeftBecause != "", answer.Left > 0)
	answer.Total, answer.LeftBecause = 0, ""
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

func TestMoveBackLetsNoLetterOvertakeOneThatItLeaves(t *testing.T) {
	t.Parallel()
	s := newLetterScene(t, nil)
	s.queue("small", table{"x-max-length-bytes": 10, "x-dead-letter-exchange": "", "x-dead-letter-routing-key": "dead"})
	for _, body := range []string{"first", "the second", "3"} {
		s.kill("small", amqp.Publishing{Body: []byte(body)})
	}
	s.kill("other", amqp.Publishing{})
	for _, round := range []struct {
		want rabbit.MovedBack
		body string
	}{{rabbit.MovedBack{Moved: 2, Left: 2}, "first"}, {rabbit.MovedBack{Moved: 1, Left: 1}, "the second"}, {rabbit.MovedBack{Moved: 1}, "3"}} {
		wantEqual(t, "the answer", s.moveBack(), round.want)
		eventually(t, "a letter is back", func() bool { state, _ := s.inspect("small"); return state.Messages == 1 })
		d := s.take("small")
		wantEqual(t, "its body", string(d.Body), round.body)
		must(t, d.Ack(false))
		must(t, errorOf(s.inspect("small")))
	}
}

func TestAForgedLetterHoldsUpNoTrueOne(t *testing.T) {
	t.Parallel()
	s := newLetterScene(t, nil)
	must(t, s.QueueBind("dead", "forged", "amq.direct", false, nil))
	death := table{"queue": "jobs", "reason": "rejected", "exchange": "", "routing-keys": []any{"jobs"}}
	s.sendMessage("amq.direct", "forged", amqp.Publishing{Headers: table{"x-death": []any{death}}})
	s.letters++
	s.kill("jobs", amqp.Publishing{})
	wantEqual(t, "the answer", s.moveBack(), rabbit.MovedBack{Moved: 1, Left: 1})
}
