package transport

import "testing"

func TestTransportsShareAPort(t *testing.T) {
	sender, owner, second := start(t), start(t), new(peer)
	share := func() {
		var err error
		if second.Transport, err = owner.Share(2, Options{Handler: second}); err != nil {
			t.Fatal(err)
		}
	}
	share()
	defer func() { second.Close() }()
	if _, err := owner.Share(2, Options{Handler: second}); err == nil {
		t.Error("two transports have one number")
	}
	sender.Send(owner.Addr()+"/2", Main, numbered(2, 10))
	sender.Send(owner.Addr(), Main, numbered(0, 10))
	second.awaitFrames(t, 1)
	owner.awaitFrames(t, 1)
	second.Send(sender.Addr(), Main, numbered(3, 10))
	sender.awaitFrames(t, 1)
	sender.wantUnbroken(t)

	second.Close()
	sender.await(t, "word of the close", func() bool { return len(sender.broken) > 0 })
	share()
	second.await(t, "a frame for its successor", func() bool {
		sender.Send(owner.Addr()+"/2", Main, numbered(4, 10))
		return len(second.frames) > 1
	})
	owner.with(func() {
		if len(owner.frames) != 1 || number(owner.frames[0]) != 0 {
			t.Errorf("the port's owner got %d frames", len(owner.frames))
		}
	})
}
