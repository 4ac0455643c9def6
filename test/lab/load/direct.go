package load

import "errors"

var errContent = errors.New("a delivery's frames are out of order, or longer than its header said")

// direct takes the deliveries of the subscriptions that never pause, in the goroutine that reads the socket.
type direct struct {
	*session
	byTag map[string]*subscription

	// These describe the delivery whose frames are arriving, if to is set.
	to          *subscription
	tag         uint64
	redelivered bool
	hasHeader   bool
	bodyBytes   uint64
	body        []byte
}

// take is the socket's taker.
func (d *direct) take(f *frame) (taken bool, err error) {
	switch {
	case f.channel != firstChannel:
		return false, nil
	case d.to != nil:
		return true, d.takeContent(f)
	case f.method != basicDeliver && f.method != basicCancel:
		return false, nil
	}
	sub := d.byTag[string(f.shortString())]
	if sub != nil && f.method == basicCancel {
		sub.cancelled()
	} else if sub != nil {
		d.to, d.tag, d.redelivered, d.hasHeader, d.body = sub, f.uint64(), f.firstFlag(), false, d.body[:0]
	}
	return sub != nil, nil
}

func (d *direct) takeContent(f *frame) error {
	switch {
	case f.kind == frameHeader && !d.hasHeader:
		f.next(4) // The class and the weight.
		d.hasHeader, d.bodyBytes = true, f.uint64()
	case f.kind == frameBody && d.hasHeader && uint64(len(d.body)+len(f.rest)) <= d.bodyBytes:
		d.body = append(d.body, f.rest...)
	default:
		return errContent
	}
	if uint64(len(d.body)) == d.bodyBytes {
		s := d.link.socket
		s.answers = appendSettle(s.answers, d.tag, d.to.record(d.body, d.redelivered))
		d.to = nil
	}
	return nil
}
