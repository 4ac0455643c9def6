package mqttload

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/drover-mq/drover/test/lab/history"
)

// A ledger has every command that was published. A command's body begins with its place here.
type ledger struct {
	mu       sync.Mutex
	commands []command
	sights   int
	// unseen counts, for each device, the acknowledged commands that it has not had.
	unseen     map[int]int
	violations []history.Violation
}

type command struct {
	device int
	// connection is that of its publisher.
	connection     int
	dueAt, ackedAt time.Time
	deliveries     int
	// sight is the ledger's count at its first delivery.
	sight int
}

func (l *ledger) add(c command, bodyBytes int) (number int, body []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.commands = append(l.commands, c)
	body = make([]byte, max(bodyBytes, 8))
	binary.BigEndian.PutUint64(body, uint64(len(l.commands)-1))
	return len(l.commands) - 1, body
}

func (l *ledger) noteAck(number int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	c := &l.commands[number]
	if c.ackedAt = time.Now(); c.deliveries == 0 {
		l.unseen[c.device]++
	}
}

// noteDelivery reports whether the device has now had all that was acknowledged.
func (l *ledger) noteDelivery(device int, body []byte, isRepeat bool) (hasAll bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(body) < 8 || binary.BigEndian.Uint64(body) >= uint64(len(l.commands)) || l.commands[binary.BigEndian.Uint64(body)].device != device {
		l.violate(history.Phantom, device, "it got a message that nobody has sent it")
		return false
	}
	number := binary.BigEndian.Uint64(body)
	c := &l.commands[number]
	if c.deliveries++; c.deliveries == 1 {
		l.sights++
		if c.sight = l.sights; !c.ackedAt.IsZero() {
			l.unseen[device]--
		}
	} else if !isRepeat {
		l.violate(history.UnflaggedRepeat, device, "delivery %d of command %d has no DUP", c.deliveries, number)
	}
	return l.unseen[device] == 0
}

func (l *ledger) violate(rule history.Rule, device int, format string, args ...any) {
	l.violations = append(l.violations, history.Violationf(rule, fmt.Sprint("device ", device), format, args...))
}

// owed returns, in order, the devices that have not had some acknowledged command.
func (l *ledger) owed() []int {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.unseen, func(_, count int) bool { return count == 0 })
	return slices.Sorted(maps.Keys(l.unseen))
}

// judge follows the last delivery. It checks the order of each connection's commands to each device.
func (l *ledger) judge() []history.Violation {
	l.mu.Lock()
	defer l.mu.Unlock()
	lastSight := map[[2]int]int{}
	for number, c := range l.commands {
		switch way := [2]int{c.connection, c.device}; {
		case c.ackedAt.IsZero():
		case c.deliveries == 0:
			l.violate(history.Lost, c.device, "command %d was acknowledged, and never came", number)
		case c.sight < lastSight[way]:
			l.violate(history.Reordered, c.device, "command %d came before an earlier one", number)
		default:
			lastSight[way] = c.sight
		}
	}
	return l.violations
}

// waits returns, for the commands that were due in some period, how long each waited for its PUBACK, and how many got none.
func (l *ledger) waits(from, to time.Time) (waits []time.Duration, unanswered int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, c := range l.commands {
		switch {
		case c.dueAt.Before(from) || c.dueAt.After(to):
		case c.ackedAt.IsZero():
			unanswered++
		default:
			waits = append(waits, c.ackedAt.Sub(c.dueAt))
		}
	}
	return waits, unanswered
}

func (l *ledger) delivered() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.sights
}
