package migrate

import "github.com/drover-mq/drover/internal/amqp"

// A node of v0.5.0 knows no envelopes. It gives a mover a message's state in these headers.
const (
	// sectionsHeader has the value of amqp.SectionsField, or is only true if the node has left that out.
	sectionsHeader = "x-drover-1-0"
	// outlivesHeader stands for amqp.OutlivesTTL. Its value says whether the message has a table of headers.
	outlivesHeader = "x-drover-outlives-ttl"
	ttlLeftHeader  = "x-drover-ttl-left"
	diedInHeader   = "x-drover-died-in"
)

// takeStateFromHeaders makes such a delivery what it would be out of an envelope.
func (m *message) takeStateFromHeaders() {
	cut := func(name string) any {
		value, has := m.Header.Field(name)
		if has {
			m.Header = m.Header.WithoutField(name)
		}
		return value
	}
	seconds, _ := cut(ttlLeftHeader).(int64)
	if hadTable := cut(outlivesHeader); hadTable != nil {
		m.Flags, m.TTLSecondsLeft = amqp.OutlivesTTL, uint32(seconds)
		if hadTable == false {
			m.Header = m.Header.WithoutEmptyTable()
		}
	}
	if name, _ := cut(diedInHeader).(string); len(name) <= amqp.ShortStringMax {
		m.DiedIn = name
	}
	if sections := cut(sectionsHeader); sections == true {
		m.Header, m.isConverted = m.Header.WithoutEmptyTable(), true
	} else if sections != nil {
		m.Header = m.Header.WithField(amqp.SectionsField, sections)
	}
}
