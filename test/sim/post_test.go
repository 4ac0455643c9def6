package sim

import (
	"testing"

	"github.com/drover-mq/drover/test/lab/history"
)

// Two letters are sent at 10 and 11, and reach the queue at 13. The second is delivered at 20, and the first at 21.
func TestOnlyAFlaggedLetterThatCanHaveBeenInheritedMayBeLate(t *testing.T) {
	for name, c := range map[string]struct {
		away                 absence
		logged               []uint32
		isFlagged, isExcused bool
	}{
		"inherited":                  {absence{5, 15}, []uint32{1, 0}, true, true},
		"inherited, and unflagged":   {absence{5, 15}, []uint32{1, 0}, false, false},
		"sent after the absence":     {absence{5, 9}, []uint32{1, 0}, true, false},
		"arrived before the absence": {absence{22, 30}, []uint32{1, 0}, true, false},
		"stored before the absence":  {absence{14, 15}, []uint32{1, 0}, true, false},
		"stored in order":            {absence{5, 15}, []uint32{0, 1}, true, false},
	} {
		q := queue{absences: []absence{c.away}, fates: make([]fate, 2), Queue: history.Queue{
			Channels: []history.Channel{{}}, Consumers: []history.Consumer{{}},
			Publishes:  []history.Publish{{Sent: 10, Answered: 12, Outcome: history.Confirmed}, {Sent: 11, Answered: 12, Outcome: history.Confirmed}},
			Deliveries: []history.Delivery{{At: 20, Message: 1}, {At: 21, Message: 0, Redelivered: c.isFlagged}},
		}}
		for _, id := range c.logged {
			q.noteLogged(id, 13)
		}
		if found := q.violations(); (len(found) == 0) != c.isExcused {
			t.Errorf("%s: the violations are %v", name, found)
		}
	}
}
