package cli

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/server/admin/rabbit"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

func publish() *cobra.Command {
	cmd := &cobra.Command{
		Use: "publish ROUTING_KEY BODY", Short: "Publish one message, and wait until it is saved", Args: exactly("ROUTING_KEY", "BODY"),
		Long: `Publish one message, and wait until it is saved. A BODY of - is read from standard input.
Without --exchange, the routing key is the name of a queue. A message that reaches no queue is refused.`,
		Example: `  drover publish orders '{"id": 7}' --properties '{"content_type": "application/json", "headers": {"by": "ann"}}'`,
	}
	var m rabbit.Message
	vhost := vhostFlag(cmd)
	exchange := cmd.Flags().String("exchange", "amq.default", "the `EXCHANGE`")
	cmd.Flags().Var(jsonFlag{&m.Properties}, "properties", "the message's properties, as `JSON`")
	return operate(cmd, func(o *operator, args []string) (err error) {
		if !utf8.ValidString(args[0]) {
			return exitf(exitUsage, "the routing key %q is not UTF-8, which the HTTP API cannot carry", args[0])
		}
		body := []byte(args[1])
		if args[1] == "-" { // The node refuses what is longer than this.
			if body, err = io.ReadAll(io.LimitReader(cmd.InOrStdin(), web.BodyBytesMax)); err != nil {
				return err
			}
		}
		m.RoutingKey, m.Payload, m.PayloadEncoding = args[0], base64.StdEncoding.EncodeToString(body), "base64"
		var doc struct {
			Routed bool `json:"routed"`
		}
		if err := o.call(o.ctx, http.MethodPost, apiPath("exchanges", *vhost, *exchange, "publish"), m, &doc); err != nil {
			return err
		}
		if !doc.Routed {
			return exitf(exitRefused, "the message was dropped: exchange %q routes the key %q to no queue", *exchange, args[0])
		}
		return o.show(doc, func() { o.printf("Published.\n") })
	})
}

func peek() *cobra.Command {
	cmd := &cobra.Command{
		Use: "peek QUEUE", Short: "Show a queue's first ready messages, and leave their order and flags as they are", Args: exactly("QUEUE"),
	}
	req := rabbit.GetRequest{Encoding: "auto"}
	vhost := vhostFlag(cmd)
	cmd.Flags().IntVar(&req.Count, "count", 10, "at most this many, up to 1,000")
	cmd.Flags().IntVar(&req.Truncate, "truncate", 1024, "show at most so many `BYTES` of each body")
	return operate(cmd, func(o *operator, args []string) error {
		var messages []rabbit.Message
		if err := o.call(o.ctx, http.MethodPost, apiPath("queues", *vhost, args[0], "peek"), req, &messages); err != nil {
			return err
		}
		return o.show(messages, func() {
			ready := 0
			for i, m := range messages {
				o.printMessage(i+1, m)
				ready = i + 1 + m.MessageCount
			}
			fmt.Fprintf(o.err, "Showing %s of %s.\n", number(len(messages)), count(ready, "ready message", "ready messages"))
		})
	})
}

func (o *operator) printMessage(position int, m rabbit.Message) {
	o.printf("%d. exchange %q, routing key %q, %s", position, m.Exchange, m.RoutingKey, size(int64(m.PayloadBytes)))
	if m.Redelivered {
		o.printf(", redelivered")
	}
	if m.PayloadEncoding == "base64" {
		o.printf(", shown in base64")
	}
	o.printf("\n   %s\n   %s\n", printable(jsonText(m.Properties)), printable(m.Payload))
}

func vhostFlag(cmd *cobra.Command) *string { return cmd.Flags().String("vhost", "/", "the `VHOST`") }

// jsonFlag decodes a flag's value into a document.
type jsonFlag struct{ doc any }

func (jsonFlag) String() string { return "" }
func (jsonFlag) Type() string   { return "json" }

func (f jsonFlag) Set(text string) error {
	if err := amqp.CheckJSON([]byte(text)); err != nil {
		return err
	}
	d := json.NewDecoder(strings.NewReader(text))
	d.DisallowUnknownFields()
	return d.Decode(f.doc)
}

// jsonText is for a part of an answer, which was JSON a moment ago.
func jsonText(doc any) string {
	text, _ := json.Marshal(doc)
	return string(text)
}
