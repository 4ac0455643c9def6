package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/test/known"
)

func TestOneFullDiskOfThreeRefusesNoQueue(t *testing.T) {
	known.Bug(t, "one-full-disk-refuses-new-queues", "is low on disk")
	stageOnSmallDisks(t, 3, func(s scene) {
		undo := s.occupy(s.nodes[2], 512<<10)
		s.pass(5 * time.Second)
		for i := range 32 {
			q := s.addQueue(fmt.Sprint(i))
			err := s.attempt(meta.DeclareQueue{VHost: "/", Name: q.Name, Durable: true, Args: amqp.Table{"note": strings.Repeat("z", 8<<10)}})
			s.expect(err == nil, "declare %d got: %v", i, err)
		}
		undo()
	})
}
