package policy

import (
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/version"
)

func TestWhatTheThirdVersionAcceptsIsRefusedBeforeIt(t *testing.T) {
	for words, d := range map[string]interface {
		Check(version.Number) *amqp.Error
	}{
		"unknown exchange type 'x-modulus-hash'":        Exchange{Type: "x-modulus-hash"},
		"unknown exchange type 'x-federation-upstream'": Exchange{Type: "x-federation-upstream"},
		"must be an existing exchange type":             Exchange{Type: "x-delayed-message", Args: table{"x-delayed-type": "x-local-random"}},
		"must be 1, 3 or 5":                             durable(table{argGroupSize: 7}),
	} {
		wantRefusal(t, d.Check(version.Second), words)
		if err := d.Check(version.Third); err != nil {
			t.Error(err)
		}
	}
}

func TestARedeclareMayAddOrOmitAConsumerTimeout(t *testing.T) {
	with, without := durable(table{"x-consumer-timeout": 1000}), durable(nil)
	for _, pair := range [][2]Queue{{with, without}, {without, with}} {
		wantRefusal(t, pair[0].Equivalent(pair[1], version.Second), "inequivalent arg 'x-consumer-timeout'")
		if err := pair[0].Equivalent(pair[1], version.Third); err != nil {
			t.Error(err)
		}
	}
}
