package meta

import (
	"bytes"
	"cmp"

	"github.com/cespare/xxhash/v2"

	"github.com/drover-mq/drover/internal/amqp"
)

// `drover migrate` copies another cluster's retained messages again and again, while clients move over from there.
// Two things keep that from undoing what they do here. Each copy has a mark, and only a marked message is ever replaced.
// And a record has what was last brought for each key, so that a message which a client has cleared does not come back.

// broughtField is that mark. Its value is the source. No subscriber sees a retained message's headers.
const broughtField = "x-drover-brought-from"

// BringRetained takes over the retained messages of another cluster. An empty body says that its key has none any more.
// It needs version.Seventh.
//
// Its answer has, as the Ticket, how many it has dealt with. Skipped has the keys of those for which it cannot tell which is newer:
// this cluster had another before the first was brought. If a message found no room, the reason follows those keys.
type BringRetained struct {
	Source, VHost string
	Messages      []amqp.Message
	// Taken has, by key, the BroughtSum of what the source once took from this cluster. Such a message is older than the source's.
	// That counts once, since a client may publish the same bytes again.
	Taken map[string]uint64 `cbor:",omitempty"`
}

// MoveFrom names the record of what has been brought from a cluster. That is never open, and holds no queue.
func MoveFrom(source string) RestoreScope { return RestoreScope{Backup: "cluster " + source} }

// MoveBackTo names the record of those sums of BringRetained.Taken that have counted.
func MoveBackTo(source string) RestoreScope { return RestoreScope{Backup: "back to cluster " + source} }

// BroughtSum stands for a message in RestoreRun.Brought. It is zero for none.
func BroughtSum(m amqp.Message) uint64 {
	if len(m.Body()) == 0 {
		return 0
	}
	return xxhash.Sum64(m) | 1
}

func (c BringRetained) apply(s *State) (Result, *Error) {
	v, err := s.VHosts.vhost(c.VHost)
	if err != nil {
		return Result{Skipped: []string{err.Text}}, nil
	}
	if len(c.Source) > amqp.ShortStringMax {
		return Result{}, Errorf(Invalid, "a source has a name of at most %d bytes", amqp.ShortStringMax)
	}
	s.isRestoring = true
	defer func() { s.isRestoring = false }()
	result, brought := Result{Changed: true}, s.broughtTo(c.VHost, MoveFrom(c.Source))
	var counted map[string]uint64
	if len(c.Taken) > 0 {
		counted = s.broughtTo(c.VHost, MoveBackTo(c.Source))
	}
	for _, m := range c.Messages {
		key, sum := string(m.RoutingKey()), BroughtSum(m)
		present, exists := v.retained.messages.Get(m.RoutingKey())
		last, isKnown := brought[key]
		taken, isTaken := c.Taken[key]
		if before, hasCounted := counted[key]; isTaken && (!hasCounted || before != taken) {
			isKnown = false // It has been moved the other way since.
		}
		isClients := exists && !c.hasMarked(present) && (isKnown || taken != BroughtSum(present))
		switch {
		case isKnown && last == sum:
		case isClients && !isKnown && sum != 0 && !bytes.Equal(present.Body(), m.Body()):
			result.Ticket, result.Skipped = result.Ticket+1, append(result.Skipped, key)
			continue
		case isClients:
		case sum == 0:
			retain(s, v, m)
		default:
			if err := cmp.Or(CheckRetainedSize(m, s.Upgrade.Active), s.checkRoom(v, c.VHost)); err != nil {
				result.Skipped = append(result.Skipped, err.Text)
				return result, nil
			}
			retain(s, v, amqp.NewMessage(string(m.Exchange()), key, m.Header().WithField(broughtField, c.Source), m.Body()))
		}
		if brought[key] = sum; isTaken {
			counted[key] = taken
		}
		result.Ticket++
	}
	return result, nil
}

func (c BringRetained) hasMarked(m amqp.Message) bool {
	source, _ := m.Header().Field(broughtField)
	text, _ := source.(string)
	return text == c.Source
}

// broughtTo returns a vhost's part of a record, and makes both if need be.
func (rs *restores) broughtTo(vhost string, scope RestoreScope) map[string]uint64 {
	run := rs.findRestore(func(r *RestoreRun) bool { return r.RestoreScope == scope })
	if run == nil {
		rs.RestoreCount++
		run = &RestoreRun{RestoreScope: scope, Number: rs.RestoreCount}
		rs.Restores = append(rs.Restores, run)
	}
	if run.Brought == nil {
		run.Brought = map[string]map[string]uint64{}
	}
	if run.Brought[vhost] == nil {
		run.Brought[vhost] = map[string]uint64{}
	}
	return run.Brought[vhost]
}
