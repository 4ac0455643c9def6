package multiraft

import "github.com/drover-mq/drover/internal/base/wire"

// A leader of the previous release moves idle queues in convoys. This node joins none. It says so at once, and that leader
// then repeats the step for each queue singly. Without an answer it would wait for a second first.

// The operations of a convoy that want no answer.
const convoyEnd, convoyAnswer = 6, 7

func (h *Host) refuseConvoy(e envelope, in *wire.Reader) {
	op, convoy, round := in.Byte(), in.Fixed(), in.Uint()
	if in.Err() != nil || op == convoyEnd || op == convoyAnswer {
		return
	}
	reply := e.reply(kindConvoy, 0)
	b := wire.Uint(wire.Fixed(append(h.begin(reply), convoyAnswer), convoy), round)
	h.send(reply, append(b, 0, 0, 0, 0, 0)) // It names no seat, commit, change or crew, and boards nobody.
}
