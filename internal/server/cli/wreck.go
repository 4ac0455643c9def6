package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/drover-mq/drover/internal/server/admin"
	"github.com/drover-mq/drover/internal/server/salvage"
)

// Salvaged is what `drover salvage --accept-loss --json` prints.
type Salvaged struct {
	Messages int `json:"messages"`
	Entries  int `json:"entries"`
}

const gapLoss = `
The queue has stopped there. If you accept the loss it goes on with all that came before and after. Messages
that were acknowledged lately may come again, all are flagged as redelivered, and publishes in doubt are nacked.
`

func salvageQueue() *cobra.Command {
	var (
		req     admin.SalvageRequest
		accept  bool
		file    string
		timeout time.Duration
	)
	cmd := &cobra.Command{
		Use:   "salvage QUEUE",
		Short: "Give up the messages of a queue that no copy can read, and keep all the others",
		Long: `A queue waits rather than skip a message that is damaged on every copy. This gives up just those messages,
and first saves what can be read of them. The queue keeps its bindings, its clients and all other messages, in order.
It is audited, and safe to interrupt and to repeat. Without --accept-loss it only says what would be lost.`,
		Args: exactly("QUEUE"),
	}
	f := cmd.Flags()
	f.StringVar(&req.Queue.VHost, "vhost", "/", "the queue's `VHOST`")
	// This gets a wrecked queue going again. It is off because it gives up the damaged messages. Turn it on after reading what would be lost.
	// The gain was not measured. See journal/wrecked-queues.md.
	f.BoolVar(&accept, "accept-loss", false, "do it")
	f.StringSliceVar(&req.Without, "without", nil, "do not wait for the copies on these `NODES`, which may have the messages")
	f.StringVar(&file, "save", "salvaged.jsonl", "add what can be read of the messages to this `FILE`")
	f.DurationVar(&timeout, "timeout", time.Hour, "stop after this long")
	for _, name := range []string{"accept-loss", "without"} {
		_ = f.SetAnnotation(name, typedOnly, nil) // Consent must not lie about in an environment.
	}
	return operate(cmd, func(o *operator, args []string) error {
		req.Queue.Name = args[0]
		// Finding the messages in a deep backlog takes longer than the usual request.
		ctx, cancel := context.WithTimeout(o.ctx, timeout)
		defer cancel()
		if o.ctx = ctx; accept {
			return o.salvage(req, file)
		}
		return o.previewSalvage(req)
	})
}

func (o *operator) previewSalvage(req admin.SalvageRequest) error {
	var doc admin.Salvage
	if err := o.post(o.ctx, "/v1/salvage", req, &doc); err != nil {
		return err
	}
	loses := doc.Messages+doc.Entries > 0
	err := o.show(doc, func() {
		switch {
		case loses:
			o.printf("No copy that answers can read all of %s: %s.\n", printable(req.Queue.String()), doc.Loss())
		case doc.Damaged:
			o.printf("A copy is damaged, but no message is lost. If that lasts, --accept-loss clears it and gives up nothing.\n")
		default:
			o.printf("No copy that answers knows of any damage.\n")
		}
		if doc.Entries > 0 {
			o.printf("%s", gapLoss)
		}
	})
	switch {
	case err != nil || !loses:
		return err
	case len(doc.Unheard) > 0:
		return exitf(exitRefused, "Nothing was changed. The copies on %s may still have them, so bring those back if you can. "+
			"If not, repeat this with --accept-loss, and with --without for each", list(doc.Unheard))
	}
	return exitf(exitRefused, "Nothing was changed. To give them up, repeat this with --accept-loss")
}

// repairPatience is how long a salvage watches a repair that loses nothing.
const repairPatience = time.Minute

// salvage takes steps until no copy is damaged.
func (o *operator) salvage(req admin.SalvageRequest, file string) error {
	var total Salvaged
	for lostAt := time.Now(); ; {
		doc, err := o.salvageStep(req, file)
		if doc.Accepted && doc.Messages+doc.Entries > 0 {
			total.Messages, total.Entries, lostAt = total.Messages+doc.Messages, total.Entries+doc.Entries, time.Now()
			fmt.Fprintf(o.err, "Gave up %s.\n", doc.Loss())
		}
		if err != nil && o.ctx.Err() == nil {
			return err
		}
		if err == nil && !doc.Damaged {
			break
		}
		if !sleep(o.ctx, pollEvery) || time.Since(lostAt) > repairPatience {
			return exitf(exitTimedOut, "a copy is still damaged, and its repair goes on. See `drover status`; the same command goes on from here")
		}
	}
	return o.show(total, func() {
		o.printf("Every copy of %s that answers is sound.\n", printable(req.Queue.String()))
		if total.Messages > 0 {
			o.printf("%s has what could be read of the %s given up.\n", file, count(total.Messages, "message", "messages"))
		}
	})
}

// salvageStep saves what is left of the messages before it has them given up. If they certainly were not,
// it takes their lines out again, since the operator would have them sent a second time.
func (o *operator) salvageStep(req admin.SalvageRequest, file string) (doc admin.Salvage, err error) {
	doc, remains, err := o.survey(req)
	if err != nil || !doc.Damaged && len(remains) == 0 {
		return doc, err
	}
	before, added, err := saveRemains(file, req.Queue, remains)
	if err != nil {
		return doc, err
	}
	req.Accept = doc.Digest
	err = o.call(o.ctx, http.MethodPost, "/v1/salvage", req, &doc)
	refusal, _ := errors.AsType[*exit](err)
	keptAll := err == nil && !doc.Accepted || refusal != nil && refusal.code == exitRefused
	if _, again := errors.AsType[*transient](err); again {
		err = o.post(o.ctx, "/v1/salvage", req, &doc)
	}
	switch {
	case added == 0 || doc.Accepted:
	case keptAll:
		err = errors.Join(err, replaceFile(file, before))
	default:
		fmt.Fprintf(o.err, "It is not known whether the messages of the %s just added to %s were given up. The queue may still deliver them.\n",
			count(added, "line", "lines"), file)
	}
	return doc, err
}

// survey fetches all the remains of one loss.
func (o *operator) survey(req admin.SalvageRequest) (doc admin.Salvage, remains []salvage.Remains, _ error) {
	for {
		digest := doc.Digest
		doc, req.Skip = admin.Salvage{}, len(remains)
		if err := o.post(o.ctx, "/v1/salvage", req, &doc); err != nil {
			return doc, nil, err
		}
		if remains = append(remains, doc.Remains...); req.Skip > 0 && doc.Digest != digest {
			remains = nil
		} else if len(remains) >= doc.RemainsTotal {
			return doc, remains, nil
		}
	}
}

// saveRemains durably adds the lines that a file lacks. It returns what the file held, and how many lines it added.
func saveRemains(path string, q admin.QueueName, remains []salvage.Remains) (before []byte, added int, err error) {
	if len(remains) == 0 {
		return nil, 0, nil
	}
	if before, err = os.ReadFile(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, 0, err
	}
	text, saved := slices.Clip(before), map[string]bool{}
	for line := range bytes.Lines(text) {
		saved[string(line)] = true
	}
	for _, r := range remains {
		line, err := json.Marshal(struct {
			VHost string `json:"vhost"`
			Queue string `json:"queue"`
			salvage.Remains
		}{q.VHost, q.Name, r})
		if err != nil {
			return nil, 0, err
		}
		if line = append(line, '\n'); !saved[string(line)] {
			text, added = append(text, line...), added+1
		}
	}
	if err := replaceFile(path, text); err != nil {
		return nil, 0, fmt.Errorf("cannot save what is left of the messages, so they were not given up: %w. Choose another file with --save", err)
	}
	return before, added, nil
}

// replaceFile durably replaces a file whole, so a kill leaves no half line.
func replaceFile(path string, text []byte) error {
	f, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(text)
	if err = errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	if err = os.Rename(f.Name(), path); err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
