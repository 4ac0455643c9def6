package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin/rabbit"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

const (
	// moveBackPatience is long because letters are moved one at a time.
	moveBackPatience = 24 * time.Hour
	// moveBackReportEvery is the time between two lines of progress.
	moveBackReportEvery = 2 * time.Second
)

func moveBack() *cobra.Command {
	cmd := &cobra.Command{
		Use: "move-back QUEUE", Short: "Move a queue's dead letters back to the queues in which they died", Args: exactly("QUEUE"),
		Long: `Move the dead letters in a queue back to the queues in which they last died, in order, and with the
exchange, routing key and expiration that they had there. They are then delivered or expire like new
messages, so first mend what killed them. If a letter cannot go back, the later ones for its queue stay too.
The move stops before the first message that is no dead letter.
An interruption stops it too, and loses no letter. A moved letter is never dropped: the quarantine gets it instead.`,
	}
	vhost := vhostFlag(cmd)
	var req rabbit.MoveBackRequest
	cmd.Flags().IntVar(&req.Count, "count", 0, "try only the first so many (0 is all)")
	// The field says what this gains, why it is off and when to turn it on. See journal/bugs/console-changes-messages.md.
	cmd.Flags().BoolVar(&req.PassOthers, "pass-others", false, "go past messages that are no dead letters, which flags them as redelivered")
	return operate(cmd, func(o *operator, args []string) error {
		doc, err := o.moveBack(*vhost, args[0], req)
		if err != nil {
			return err
		}
		return o.showMovedBack(doc, "Left %s")
	})
}

func quarantine() *cobra.Command {
	cmd := &cobra.Command{Use: "move-back", Short: `The same as "drover move-back ` + meta.QuarantineQueue + `"`, Args: cobra.NoArgs}
	vhost := vhostFlag(cmd)
	return parent("quarantine", "Deal with dead letters that could not be passed on", operate(cmd, func(o *operator, _ []string) error {
		if err := o.get(o.ctx, apiPath("vhosts", *vhost), nil); err != nil {
			return err
		}
		doc, err := o.moveBack(*vhost, meta.QuarantineQueue, rabbit.MoveBackRequest{})
		if err != nil && !refusedWith(err, rabbit.CodeNotFound) { // The queue is declared only when the first letter needs it.
			return err
		}
		return o.showMovedBack(doc, "Left %s in quarantine")
	}))
}

func (o *operator) moveBack(vhost, queue string, req rabbit.MoveBackRequest) (doc rabbit.MovedBack, err error) {
	ctx, cancel := context.WithTimeout(o.ctx, moveBackPatience)
	defer cancel()
	resp, err := o.send(ctx, http.MethodPost, apiPath("queues", vhost, queue, "move-back"), req, web.LinesType)
	if err != nil {
		return doc, err
	}
	defer resp.Body.Close()
	if err = o.followMoveBack(resp.Body, &doc); err != nil {
		err = fmt.Errorf("the move stopped, having moved at least %s back: %w", count(doc.Moved, "message", "messages"), err)
	}
	return doc, err
}

// followMoveBack keeps doc at the latest of the node's reports.
func (o *operator) followMoveBack(lines io.Reader, doc *rabbit.MovedBack) error {
	for d, reported := json.NewDecoder(lines), time.Now(); ; {
		var line web.Line[rabbit.MovedBack]
		switch err := d.Decode(&line); {
		case err != nil:
			return o.unreachable(err)
		case line.Failed != nil:
			return line.Failed
		case line.Done != nil:
			*doc = *line.Done
			return nil
		case line.Progress != nil:
			*doc = *line.Progress
		}
		if time.Since(reported) >= moveBackReportEvery {
			fmt.Fprintf(o.err, "Tried %s of %s.\n", number(doc.Moved+doc.Left), number(doc.Total))
			reported = time.Now()
		}
	}
}

func (o *operator) showMovedBack(doc rabbit.MovedBack, leftFormat string) error {
	return o.show(doc, func() {
		o.printf("Moved %s back.\n", count(doc.Moved, "message", "messages"))
		if doc.Left > 0 {
			o.printf(leftFormat+": %s.\n", count(doc.Left, "message", "messages"), printable(cmp.Or(doc.LeftBecause, "their queues are gone, full or not yours")))
		}
		if doc.Waiting > 0 {
			o.printf("Could not try %s, because of a pause before a retry, or an earlier message with the same key.\n", count(doc.Waiting, "message", "messages"))
		}
		if doc.IsBackAlready {
			o.printf("Stopped at a message that is back in the queue in which it last died. Only that death can be undone, so it left %s untouched.\n",
				count(doc.Untouched, "message", "messages"))
		} else if doc.Untouched > 0 {
			o.printf("Stopped at a message that is no dead letter, and left %s untouched. --pass-others reaches any letters behind it.\n",
				count(doc.Untouched, "message", "messages"))
		}
	})
}
