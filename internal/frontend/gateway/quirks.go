package gateway

import (
	"regexp"

	"github.com/drover-mq/drover/internal/amqp"
)

const amqplibProduct = "amqplib"

// olderPika matches the versions of pika before 1.5.
var olderPika = regexp.MustCompile(`^(0|1\.[0-4])\.`)

// quirksOf recognises the libraries that cannot decode every valid header. Any other client gets the bytes that were published.
func quirksOf(start *amqp.ConnectionStartOk) amqp.Quirks {
	product, _ := start.ClientProperties["product"].(string)
	version, _ := start.ClientProperties["version"].(string)
	capabilities, _ := start.ClientProperties["capabilities"].(amqp.Table)
	// An application can replace all of amqp091-go's properties but its capabilities.
	hasCapabilitiesOfGo := len(capabilities) == 4 && announces(start, "basic.nack") && announces(start, "publisher_confirms") && announces(start, "connection.blocked") && announces(start, "consumer_cancel_notify")
	switch {
	case product == amqp.VerbatimProduct:
		return 0
	case product == "Pika Python Client Library" && olderPika.MatchString(version):
		return amqp.BoundsNumbers | amqp.BoundsTimes
	case product == "Pika Python Client Library":
		return amqp.BoundsDepth
	case product == "py-amqp":
		return amqp.BoundsTimes | amqp.NeedsUTF8
	case product == amqplibProduct:
		return amqp.LacksTagL
	case hasCapabilitiesOfGo, start.ClientProperties["platform"] == "golang":
		return amqp.LacksTagL | amqp.BoundsDepth | amqp.BoundsItems
	}
	return 0
}

// shown returns a stored header as a client of AMQP 0-9-1 is sent it.
func (t *terms) shown(h amqp.Header) amqp.Header { return h.WithoutSections().Readable(t.quirks) }
