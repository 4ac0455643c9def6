package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"os/user"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/drover-mq/drover/internal/server/admin"
)

const queueLoss = `
If you accept the loss:
  - Messages that were confirmed, but had not reached the surviving copy, are gone for good.
  - Messages that were acknowledged may come again. All that remain are flagged as redelivered.
  - If their nodes return, the copies that are given up are set aside, for ` + "`drover inspect`" + ` to salvage.
`

const metadataLoss = `
If you accept the loss:
  - Changes that had not reached the surviving copy are undone: bindings, exchanges, users and
    passwords, policies, drains and deletions.
  - A queue that it never heard of keeps its messages, and is taken back without its bindings.
    "drover audit" then names each one.
  - The copies that are given up are erased if their nodes return.
`

const unknownCopies = `The metadata has been recovered, so %s may have later copies on nodes that it has forgotten, or does not
know to hold one. Such a node looks dead while it is frozen or cut off. Compare the nodes in ` + "`drover status`" + ` with
your machines, and bring back any that is missing. After a recovery its copies are only set aside.
`

const betterWay = "Nothing was changed. Bringing back the missing nodes loses nothing; if they are gone for good, repeat this with --accept-loss"

// recoveryPatience allows for a million queues. The node gives each of them a deadline of its own.
const recoveryPatience = 2 * time.Hour

func (p Program) recover() *cobra.Command {
	var (
		req                   admin.RecoverRequest
		metadata              bool
		vhost, at, secretFile string
	)
	cmd := &cobra.Command{
		Use:   "recover [QUEUE... | --all-blocked | --metadata --at HOST:PEERPORT --secret-file FILE]",
		Short: "Find out what needs recovery, or restart what has lost its majority for good",
		Long: `Without arguments, say what is stopped, the next step and its risk. That changes nothing.

Otherwise restart queues, or the metadata, from the best copy that is left, when a majority is gone for good.
This can lose confirmed messages. Without --accept-loss it only says what may
be lost. It refuses while a majority answers. Recover the metadata first, if it is down too.`,
	}
	f := cmd.Flags()
	// This saves naming each queue. It is off because a queue whose nodes will return should be left to wait. Turn it on when all the missing
	// nodes are gone for good. The gain was not measured. See journal/recovery.md.
	f.BoolVar(&req.AllBlocked, "all-blocked", false, "every queue that has lost its majority")
	f.StringVar(&vhost, "vhost", "/", "the named queues' `VHOST`")
	// This has a minority serve again. It is off because confirmed messages can be lost. Turn it on after reading what would be, if the
	// missing copies cannot return. The gain was not measured. See journal/recovery.md.
	f.BoolVar(&req.AcceptLoss, "accept-loss", false, "do it, and give up whatever only the missing copies have")
	// This keeps the bindings and clients of a queue that has no copy left. It is off because the machines may merely be switched off. Turn
	// it on once their disks are known to be lost. The gain was not measured. See journal/recovery.md.
	f.BoolVar(&req.RecreateEmpty, "recreate-empty", false, "also start again, empty, the queues that have no copy left")
	// This lets --recreate-empty act after the metadata has lost entries. It is off because a node that joined in those may hold the whole
	// queue. Turn it on after comparing the status with the machines. See journal/bugs/recreate-empty-ignores-a-forgotten-node.md.
	f.BoolVar(&req.NoOtherNodes, "no-other-nodes", false, "with --recreate-empty, after a recovery of the metadata: confirm that the status lists every machine")
	// This recovers the metadata, without a login. It is off because it can lose recent declarations and users. Turn it on if a majority of
	// the metadata's voters is gone for good. The gain was not measured. See journal/recovery.md.
	f.BoolVar(&metadata, "metadata", false, "the metadata itself; the cluster's secret takes the place of a login")
	f.StringVar(&at, "at", "", "with --metadata: any running node's peer address, as `HOST:PORT`")
	f.StringVar(&secretFile, "secret-file", "", "with --metadata: a `FILE` with the secret that all nodes share")
	for _, name := range []string{"all-blocked", "accept-loss", "recreate-empty", "no-other-nodes", "metadata"} {
		_ = f.SetAnnotation(name, typedOnly, nil) // Consent must not lie about in an environment.
	}
	onQueues := operate(cmd, func(o *operator, args []string) error {
		if len(args) == 0 && !req.AllBlocked {
			return o.diagnose()
		}
		for _, name := range args {
			req.Queues = append(req.Queues, admin.QueueName{VHost: vhost, Name: name})
		}
		return o.recoverQueues(req)
	}).RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		switch named := len(args) > 0; {
		case metadata && !named && !req.AllBlocked:
			return p.recoverMetadata(cmd, at, secretFile, req.AcceptLoss)
		case metadata || named && req.AllBlocked || !named && !req.AllBlocked && (req.AcceptLoss || req.RecreateEmpty):
			return exitf(exitUsage, "recover takes one of: some queues, --all-blocked or --metadata. `drover recover` alone says which is needed")
		}
		return onQueues(cmd, args)
	}
	return cmd
}

func (o *operator) recoverQueues(req admin.RecoverRequest) error {
	var doc admin.Recoveries
	ctx, cancel := context.WithTimeout(o.ctx, recoveryPatience)
	defer cancel()
	if err := o.post(ctx, "/v1/recover", req, &doc); err != nil {
		return err
	}
	var recovered, possible, empty int
	var refused []admin.Recovery
	for _, q := range doc.Queues {
		switch {
		case q.Recovered:
			recovered++
		case q.Refusal != "":
			refused = append(refused, q)
		case q.Survivor == "" && !req.RecreateEmpty:
			empty++
		default:
			possible++
		}
	}
	if err := o.show(doc, func() {
		printRecoveries(o.out, doc.Queues)
		switch {
		case len(doc.Queues) == 0:
			o.printf("No queue has lost its majority.\n")
		case recovered > 0:
			o.printf("\nRecovered %s. Each has one copy until its missing nodes are replaced: `drover drain` them.\n", count(recovered, "queue", "queues"))
		case possible > 0:
			o.printf("%s", queueLoss)
		}
	}); err != nil {
		return err
	}
	noCopy := fmt.Sprintf("No copy is left of %s: bring back a node that has one, or give up all their messages with --accept-loss --recreate-empty",
		count(empty, "queue", "queues"))
	switch {
	case possible > 0 && empty > 0:
		return exitf(exitRefused, "%s.\n%s", betterWay, noCopy)
	case possible > 0:
		return exitf(exitRefused, "%s", betterWay)
	case empty > 0:
		return exitf(exitRefused, "%s", noCopy)
	case len(refused) > 0:
		return exitf(exitRefused, "refused %s; %q because %s", count(len(refused), "queue", "queues"), refused[0].Name, refused[0].Refusal)
	}
	return nil
}

func printRecoveries(w io.Writer, queues []admin.Recovery) {
	const shownMax = 40
	// Those in the most need of a look come first.
	queues = slices.SortedStableFunc(slices.Values(queues), func(a, b admin.Recovery) int {
		return cmp.Or(cmp.Compare(b.Refusal, a.Refusal), cmp.Compare(min(len(a.Survivor), 1), min(len(b.Survivor), 1)))
	})
	t := newTable(w, "QUEUE", "SURVIVOR", "MESSAGES", "COMPLETE UP TO", "GIVEN UP", "RESULT")
	uncertain, lacks := false, slices.ContainsFunc(queues, func(q admin.Recovery) bool { return q.LackingBytes > 0 && q.Refusal == "" })
	isIndirect := false
	for _, q := range queues[:min(len(queues), shownMax)] {
		name, asOf, result := admin.QueueName{VHost: q.VHost, Name: q.Name}, "", "can be recovered"
		if !q.AsOf.IsZero() {
			asOf = q.AsOf.Local().Format(time.DateTime)
		} else if !q.ArrivedAsOf.IsZero() && q.Refusal == "" {
			asOf, isIndirect = "no time (arrivals: "+q.ArrivedAsOf.Local().Format(time.DateTime)+")", true
		}
		switch {
		case q.Refusal != "":
			t.row(name, "", "", "", "", "refused: "+q.Refusal)
			continue
		case q.Recovered && q.Survivor == "":
			result = "recreated empty"
		case q.Recovered:
			result = "recovered"
		case q.Survivor == "":
			result = "no copy is left: every message would be lost"
		}
		var messages any = q.AppliedMessages
		if q.UnappliedEntries > 0 {
			messages, uncertain = fmt.Sprintf("? (%s, then %s)", number(q.AppliedMessages), count(int(q.UnappliedEntries), "entry", "entries")), true
		}
		if q.LackingBytes > 0 {
			messages, asOf = fmt.Sprintf("? (it lacks %s of %s)", size(q.LackingBytes), count(q.AppliedMessages, "message", "messages")), "no time"
		}
		t.row(name, q.Survivor, messages, asOf, q.Missing, result)
	}
	if t.end(); len(queues) > shownMax {
		fmt.Fprintf(w, "and %s more: --json lists all.\n", number(len(queues)-shownMax))
	}
	if n := len(slices.DeleteFunc(queues, func(q admin.Recovery) bool { return !q.UnknownCopies || q.Refusal != "" })); n > 0 {
		fmt.Fprintf(w, unknownCopies, count(n, "queue", "queues"))
	}
	if isIndirect {
		fmt.Fprintln(w, "A message that is delayed or dead-lettered arrives long after its confirm. Those that arrived after the time shown are lost, however early they were confirmed.")
	}
	if lacks {
		fmt.Fprintln(w, "A copy that lacks bytes was still fetching its messages, or is damaged. Those are lost too, however old they are, and `drover salvage` must then give them up.")
	}
	if uncertain {
		fmt.Fprintln(w, "A copy with a ? has later entries that it does not know to be committed. The recovery keeps them too, and each may add or remove many messages.")
	}
}

func (p Program) recoverMetadata(cmd *cobra.Command, at, secretFile string, accept bool) error {
	if err := cmp.Or(require(cmd, "at", "secret-file"), checkAddress("--at", at, "7672")); err != nil {
		return err
	}
	secret, err := readSecret(secretFile)
	if err != nil {
		return err
	}
	var consent admin.Consent
	if accept {
		consent.By = whoAmI()
	}
	ctx, cancel := context.WithTimeout(cmd.Context(), callPatience)
	defer cancel()
	r, err := p.RecoverMetadata(ctx, at, secret, consent)
	if err != nil {
		return fmt.Errorf("%w. Check that --at is a running node's --peer address, and that both have the same --secret-file", err)
	}
	switch asJSON, _ := cmd.Flags().GetBool("json"); {
	case asJSON:
		err = printJSON(p.Stdout, r)
	case r.Recovered:
		fmt.Fprintf(p.Stdout, "Recovered the metadata from %s, and gave up the copies on %s.\n"+
			"It has one copy until those nodes are replaced: `drover drain` them. Then see `drover status` for blocked queues.\n", r.Survivor, list(r.Missing))
	case r.Refusal == "":
		fmt.Fprintf(p.Stdout, "The metadata has no majority: its voters %s do not answer. The best copy left is on %s.\n%s", list(r.Missing), r.Survivor, metadataLoss)
	}
	switch {
	case err != nil || r.Recovered:
		return err
	case r.Refusal != "":
		return exitf(exitRefused, "the metadata was not recovered: %s", r.Refusal)
	}
	return exitf(exitRefused, "%s", betterWay)
}

// whoAmI names the operator for the audit list, where there is no login to go by.
func whoAmI() string {
	name := "somebody"
	if u, err := user.Current(); err == nil {
		name = u.Username
	}
	host, _ := os.Hostname()
	return name + "@" + host + " (with the secret)"
}
