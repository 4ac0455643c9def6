package socket

import (
	"fmt"
	"strings"
	"testing"
)

func culprit() { panic("on purpose") }

func TestAPanicInAReaderShowsWhereItBegan(t *testing.T) {
	defer func() {
		if told := fmt.Sprint(recover()); !strings.Contains(told, "on purpose") || !strings.Contains(told, "socket.culprit") {
			t.Error("the panic says only:", told)
		}
	}()
	new(reader).serve(culprit)
}
