package cli

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/drover-mq/drover/internal/control/meta"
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

// moveBackPatience is long because letters are moved one at a time.
const moveBackPatience = 24 * time.Hour

func moveBack() *cobra.Command {
	cmd := &cobra.Command{
		Use: "move-back QUEUE", Short: "Move a queue's dead letters back to the queues in which they died", Args: exactly("QUEUE"),
		Long: `Move the dead letters in a queue back to the queues in which they last died, in order, and with the
exchange, routing key and expiration that they had there. They are then delivered or expire like new
messages, so first mend what killed them. An interruption loses none, and may leave one in both queues.`,
	}
	vhost := vhostFlag(cmd)
	most := cmd.Flags().Int("count", 0, "try only the first so many (0 is all)")
	return operate(cmd, func(o *operator, args []string) error {
		doc, err := o.moveBack(*vhost, args[0], *most)
		if err != nil {
			return err
		}
		return o.showMovedBack(doc, "Left %s, whose queues are unknown, gone, full or not yours to write to, or no longer dead-letter to the exchange that the messages came through.\n")
	})
}

func quarantine() *cobra.Command {
	cmd := &cobra.Command{Use: "move-back", Short: `The same as "drover move-back ` + meta.QuarantineQueue + `"`, Args: cobra.NoArgs}
	vhost := vhostFlag(cmd)
	return parent("quarantine", "Deal with dead letters that could not be passed on", operate(cmd, func(o *operator, _ []string) error {
		if err := o.get(o.ctx, apiPath("vhosts", *vhost), nil); err != nil {
			return err
		}
		doc, err := o.moveBack(*vhost, meta.QuarantineQueue, 0)
		if err != nil && !refusedWith(err, rabbit.CodeNotFound) { // The queue is declared only when the first letter needs it.
			return err
		}
		return o.showMovedBack(doc, "Left %s in quarantine, whose queues are gone or full.\n")
	}))
}

func (o *operator) moveBack(vhost, queue string, most int) (doc rabbit.MovedBack, err error) {
	ctx, cancel := context.WithTimeout(o.ctx, moveBackPatience)
	defer cancel()
	err = o.call(ctx, http.MethodPost, apiPath("queues", vhost, queue, "move-back"), rabbit.MoveBackRequest{Count: most}, &doc)
	return doc, err
}

func (o *operator) showMovedBack(doc rabbit.MovedBack, leftFormat string) error {
	return o.show(doc, func() {
		o.printf("Moved %s back.\n", count(doc.Moved, "message", "messages"))
		if doc.Left > 0 {
			o.printf(leftFormat, count(doc.Left, "message", "messages"))
		}
	})
}

func vhostFlag(cmd *cobra.Command) *string { return cmd.Flags().String("vhost", "/", "the `VHOST`") }

// jsonFlag decodes a flag's value into a document.
type jsonFlag struct{ doc any }

func (jsonFlag) String() string { return "" }
func (jsonFlag) Type() string   { return "json" }

func (f jsonFlag) Set(text string) error {
	d := json.NewDecoder(strings.NewReader(text))
	d.DisallowUnknownFields()
	return d.Decode(f.doc)
}

// jsonText is for a part of an answer, which was JSON a moment ago.
func jsonText(doc any) string {
	text, _ := json.Marshal(doc)
	return string(text)
}
