package amqp

// DiedInField stands for the name that Message.Quarantined adds, while a mover takes the letter to another quarantine.
const DiedInField = "x-drover-died-in"

// WithDiedIn adds that field, unless the name is empty or the header would have less than spareBytes of room left.
func (h Header) WithDiedIn(queue string, spareBytes int) Header {
	if queue == "" {
		return h
	}
	if named := h.WithField(DiedInField, queue); len(named)+spareBytes <= HeaderBytesMax {
		return named
	}
	return h
}

// DiedIn returns what WithDiedIn has added.
func (h Header) DiedIn() string {
	field, _ := h.Field(DiedInField)
	if queue, _ := field.(string); len(queue) <= ShortStringMax {
		return queue
	}
	return ""
}
