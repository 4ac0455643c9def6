package cli

import (
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/drover-mq/drover/internal/server/admin"
)

const proceedRisk = `
The risk: a restarted node cannot tell a power cut from a disk that was put back in time.
  - If no disk went back in time, nothing is lost.
  - Otherwise confirmed messages, and changes to the metadata, that only %[1]s had are lost,
    and acknowledged messages may come again.
  - Either way, the messages in the queues concerned are flagged as redelivered.
  - Should %[1]s return, whatever the cluster lacks is set aside there, for salvage.
`

const rivalRisk = `
The risk: this cluster cannot tell whether it is the one that has gone back in time.
  - If only the other history ran on restored disks, as in a drill, nothing is lost.
  - Otherwise what that history has confirmed is missing here, and acknowledged messages may come again.
  - If its nodes still serve, both histories confirm from now on, and nothing warns of %[1]s again.
`

const deferredWaiver = `That takes effect once most of the metadata's voters answer and confirm your login, since no queue can go on before.
Start them, or see ` + "`drover recover`" + `. With --at and --secret-file it takes effect at once.
`

func proceedWithout() *cobra.Command {
	var req admin.ProceedRequest
	cmd := &cobra.Command{
		Use:   "proceed-without NODE...",
		Short: "Stop waiting for silent nodes, at the risk of loss",
		Long: `After a power cut, a copy waits for any silent node that may hold confirmed messages which the others
lack. Starting that node ends the wait, and loses nothing. This command goes on without it. It works while
the metadata waits too, and is audited. It takes effect once most of the metadata's voters answer.
Without --accept-risk it only says what waits, the risk, and the evidence on whether a running node's disk
has gone back in time.`,
		Args: cobra.MinimumNArgs(1),
	}
	// This ends a wait that would last until the nodes return. It is off because, if a remaining disk is an old one, only they may have some
	// confirmed messages. Turn it on if they cannot return soon enough. The gain was not measured. See journal/answer-or-waiver.md.
	cmd.Flags().BoolVar(&req.AcceptRisk, "accept-risk", false, "do it, and give up whatever only those nodes have")
	_ = cmd.Flags().SetAnnotation("accept-risk", typedOnly, nil) // Consent must not lie about in an environment.
	dryRun := cmd.Flags().Bool("dry-run", false, "say what waits, the risk, and the evidence on the running disks; change nothing")
	cmd.MarkFlagsMutuallyExclusive("dry-run", "accept-risk")
	return acceptSecret(operate(cmd, func(o *operator, args []string) error {
		req.Nodes = args
		var doc admin.Proceeding
		if err := o.post(o.ctx, "/v1/proceed-without", req, &doc); err != nil {
			return err
		}
		if err := o.show(doc, func() { o.printProceeding(req, doc) }); err != nil || req.AcceptRisk || *dryRun {
			return err
		}
		if rivalsNamed(req, doc) > 0 {
			return exitf(exitRefused, "Nothing was changed. If this is the history to keep, stop the other's nodes, and repeat this with --accept-risk")
		}
		return exitf(exitRefused, "Nothing was changed. Starting %s loses nothing; if that cannot be done, repeat this with --accept-risk", list(args))
	}))
}

func rivalsNamed(req admin.ProceedRequest, doc admin.Proceeding) (rivals int) {
	for _, a := range doc.Awaited {
		if a.OtherHistory && slices.Contains(req.Nodes, a.Node) {
			rivals++
		}
	}
	return rivals
}

func (o *operator) printProceeding(req admin.ProceedRequest, doc admin.Proceeding) {
	var others []string
	for _, a := range doc.Awaited {
		what := count(a.Copies, "copy of a queue", "copies of queues")
		if a.Metadata {
			what = "the metadata (no queue's copy can rejoin before it does)"
		}
		if a.OtherHistory {
			what = "all publishers (that node is from another history of this cluster)"
		}
		o.printf("Waiting for %s: %s.\n", a.Node, what)
		if !slices.Contains(req.Nodes, a.Node) {
			others = append(others, a.Node)
		}
	}
	if len(others) == len(doc.Awaited) {
		o.printf("No copy is waiting for %s.\n", list(req.Nodes))
	}
	if req.AcceptRisk && !doc.Proceeded {
		return
	}
	rivals := rivalsNamed(req, doc)
	if rivals > 0 {
		o.printf(rivalRisk, list(req.Nodes))
	}
	if rivals < len(req.Nodes) {
		o.printf(proceedRisk, list(req.Nodes))
	}
	if !doc.Proceeded {
		o.printEvidence(doc.Disks)
		return
	}
	o.printf("\nProceeding without %s.\n", list(req.Nodes))
	if doc.Deferred {
		o.printf(deferredWaiver)
	}
	if len(others) > 0 {
		o.printf("Some copies still wait for %s.\n", list(others))
	}
	if len(doc.Unreached) > 0 {
		o.printf("%s did not answer: repeat this once they run, if their copies wait too.\n", list(doc.Unreached))
	}
}

const evidenceLimit = `It is not proof: a disk that was overwritten in place, from an image of its last seconds, looks the same, and so do
machines that were all put back to one moment. Check that the times above are those of the power cut.
`

func (o *operator) printEvidence(disks []admin.DoubtedDisk) {
	if len(disks) == 0 {
		return
	}
	o.printf("\nThe evidence on the running disks that are in doubt:\n")
	var doubtful []string
	for _, d := range disks {
		written := "at an unknown time"
		if !d.LastWritten.IsZero() {
			written = d.LastWritten.Format(time.DateTime) + " UTC"
		}
		verdict := "it has reached what they remember, ended within 2 s of that, and is the same device"
		if len(d.Doubts) > 0 {
			verdict, doubtful = "BUT "+strings.Join(d.Doubts, ", and "), append(doubtful, d.Node)
		}
		o.printf("  %s: last written %s; remembered by %s; %s.\n", d.Node, written, count(d.Witnesses, "other machine", "other machines"), verdict)
	}
	if len(doubtful) > 0 {
		o.printf("The evidence does not speak for %s. Find out whether a disk was restored there before you go on.\n", list(doubtful))
	} else {
		o.printf("None shows a sign of having gone back in time. %s", evidenceLimit)
	}
}
