package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/server/admin"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

// finding is one thing that needs an operator. Safe loses nothing. Command is for when Safe cannot be done, and by itself only shows what is at stake.
type finding struct {
	Code    string `json:"code"`
	Problem string `json:"problem"`
	Safe    string `json:"safe_step"`
	Command string `json:"command,omitempty"`
	Risk    string `json:"risk,omitempty"`
}

// symptoms are what one node can find out about the cluster. status has only warnings if the metadata did not answer.
type symptoms struct {
	status      admin.Status
	hasMetadata bool
	admin.Proceeding
}

// diagnose is `drover recover` without arguments.
func (o *operator) diagnose() error {
	var s symptoms
	// The survey waits for dead nodes, so the status comes last.
	surveyErr := o.post(o.ctx, "/v1/proceed-without", admin.ProceedRequest{}, &s.Proceeding)
	err := o.get(o.ctx, "/v1/status?brief=true", &s.status)
	if refusal, ok := errors.AsType[*web.Error](err); ok && refusal.Health != "" && refusal.Code != web.CodeNotInitialised {
		s.status.Warnings = refusal.Warnings
	} else if s.hasMetadata = true; err != nil {
		return err
	}
	if surveyErr != nil {
		return surveyErr
	}
	doc := struct {
		Findings []finding `json:"findings"`
	}{web.List(s.findings())}
	if err := o.show(doc, func() { o.printDiagnosis(doc.Findings, s.status.Health) }); err != nil {
		return err
	}
	if slices.ContainsFunc(doc.Findings, func(f finding) bool { return f.Command != "" }) || !s.hasMetadata {
		return exitf(exitRefused, "Nothing was changed. Take the first step, and run `drover recover` again")
	}
	return nil
}

// printDiagnosis gives only the first in full, since its remedy often ends the others.
func (o *operator) printDiagnosis(findings []finding, verdict health.Severity) {
	if len(findings) == 0 {
		o.printf("Nothing needs to be recovered.\n")
		if verdict != health.OK {
			o.printf("`drover status` has other warnings.\n")
		}
		return
	}
	first := findings[0]
	o.printf("%s\n\nThe next step, which loses nothing:\n  %s\n", first.Problem, first.Safe)
	if first.Command != "" {
		o.printf("\nIf that cannot be done, this shows what is at stake and how to go on:\n  %s\n\n%s\n", first.Command, first.Risk)
	}
	if len(findings) > 1 {
		o.printf("\nAfter that:\n")
	}
	for _, f := range findings[1:] {
		o.printf("  - %s\n", f.Problem)
	}
}

// findings are in the order in which they must be dealt with.
func (s *symptoms) findings() []finding {
	all := slices.Concat(s.otherHistory(), s.metadata())
	if s.hasMetadata {
		all = slices.Concat(all, s.waits(false), s.lostMajorities(), s.erasures(false), s.wrecks(), s.aftermath())
	}
	for i := range all {
		all[i].Risk = strings.TrimSpace(all[i].Risk)
	}
	return all
}

func (s *symptoms) awaited(match func(admin.Awaited) bool) (names []string) {
	for _, a := range s.Awaited {
		if match(a) {
			names = append(names, a.Node)
		}
	}
	return slices.Compact(names)
}

func (s *symptoms) warns(code health.Code) bool {
	return slices.ContainsFunc(s.status.Warnings, func(w health.Warning) bool { return w.Code == code })
}

func (s *symptoms) otherHistory() []finding {
	rivals := s.awaited(func(a admin.Awaited) bool { return a.OtherHistory })
	if rivals == nil {
		return nil
	}
	return []finding{{
		"two_histories", "All publishers are blocked, because " + list(rivals) + " has joined another history of this cluster. Some machines have run on restored disks.",
		"Find out which history is current. If it is the other, stop every node of this one, move their data directories aside, start them again, and salvage what they had confirmed.",
		waiver(rivals), fmt.Sprintf(rivalRisk, list(rivals)),
	}}
}

func waiver(nodes []string) string { return "drover proceed-without " + strings.Join(nodes, " ") }

func (s *symptoms) metadata() []finding {
	if waits := slices.Concat(s.waits(true), s.erasures(true)); waits != nil && !s.VotersSilent || s.hasMetadata { // No waiver makes a majority.
		return waits
	}
	if len(s.Unreached) == 0 {
		return []finding{{
			Code: "metadata_leaderless", Problem: "The metadata has no leader, although every node answers.",
			Safe: "Wait a few seconds for the election. If this stays, follow the warnings of `drover status` on each node.",
		}}
	}
	return []finding{{
		"metadata_lost", "The metadata does not answer, and this node cannot reach " + list(s.Unreached) + ".",
		"Start those nodes on the disks that they had. If they run, mend the network, or ask one of them.",
		"drover recover --metadata --at HOST:PEERPORT --secret-file FILE", mustBeOff + metadataLoss,
	}}
}

const mustBeOff = "The missing nodes must be off, and not merely cut off."

const oldDiskRisk = "The risk: whatever was confirmed, and is on none of the disks that now run, is lost. Acknowledged messages may come again."

// waits names the silent nodes if there are any, since their return may be enough.
func (s *symptoms) waits(ofMetadata bool) []finding {
	code, subject := "copies_waiting", "Some queues' copies have restarted, and wait"
	if ofMetadata {
		code, subject = "metadata_waiting", "A copy of the metadata has restarted, and waits"
	}
	concerns := func(a admin.Awaited) bool { return a.Metadata == ofMetadata && !a.OtherHistory && !a.Erased }
	if silent := s.awaited(func(a admin.Awaited) bool { return concerns(a) && !a.OldDisk }); silent != nil {
		return []finding{{
			code, subject + " for " + list(silent) + ", which may hold confirmed writes that the others lack.",
			"Start " + list(silent) + " with the same data as before. An empty or another disk under the same name does not end the wait.",
			waiver(silent), fmt.Sprintf(proceedRisk, list(silent)),
		}}
	}
	if old := s.awaited(concerns); old != nil {
		return []finding{{
			"old_disks", subject + " because the data of " + list(old) + " is old or damaged, so that confirmed writes may be missing.",
			"Start any node that is down. Put the current disks back if you have them; the command below is then still needed, and loses nothing.",
			waiver(old), oldDiskRisk,
		}}
	}
	return nil
}

func (s *symptoms) erasures(ofMetadata bool) []finding {
	erased := s.awaited(func(a admin.Awaited) bool { return a.Metadata == ofMetadata && a.Erased })
	if erased == nil {
		return nil
	}
	return []finding{{
		"copies_erased", "Some copies have restarted, and wait because those on " + list(erased) + " were erased, as after a move or a deletion that the metadata has forgotten.",
		"Start any node that is down, since the copies may have moved there.", waiver(erased), oldDiskRisk,
	}}
}

// blocked sums up the causes that match.
func (s *symptoms) blocked(match func(reason string) bool) (queues string, nodes []string) {
	var names []string
	total := 0
	for _, b := range s.status.Blockers {
		if match(b.Reason) {
			total, nodes = total+b.Count, append(nodes, b.Nodes...)
			for _, q := range b.Queues {
				names = append(names, printable(q.String()))
			}
		}
	}
	if total == 0 {
		return "", nil
	}
	slices.Sort(nodes)
	return count(total, "queue", "queues") + " (" + some(names[:min(len(names), 3)], total) + ")", slices.Compact(nodes)
}

func (s *symptoms) lostMajorities() []finding {
	queues, nodes := s.blocked(admin.HasLostMajority)
	if queues == "" {
		return nil
	}
	safe := "Their nodes run, so follow the warnings of `drover status`, and see `drover explain QUEUE`."
	if len(nodes) > 0 {
		safe = "Bring back " + list(nodes) + " with the same data as before. A disk that is moved to another machine, under the same name, will do."
	}
	return []finding{{"majority_lost", "There is no working majority for " + queues + ".", safe, "drover recover --all-blocked", mustBeOff + queueLoss}}
}

func (s *symptoms) wrecks() []finding {
	if !s.warns(health.QueuesWrecked) {
		return nil
	}
	return []finding{{
		"queues_wrecked", "Some messages are damaged on every copy that can be reached. The end of `drover status` names their queues.",
		"Start any node that is down, and mend any storage that gives errors. Do not delete those queues.",
		"drover salvage QUEUE", "The risk: the damaged messages are lost. Every other message is kept, in order.",
	}}
}

// aftermath is what stops nothing, but is left to do after a failure or a recovery.
func (s *symptoms) aftermath() (all []finding) {
	if s.warns(health.BindingsLost) {
		all = append(all, finding{
			Code: "bindings_lost", Problem: "Some queues were taken back without their bindings, so messages for them may be dropped.",
			Safe: "Declare the bindings again, or import your definitions. `drover audit` names the queues.",
		})
	}
	var down []string
	for _, n := range s.status.Nodes {
		if !n.Live && !n.Maintenance && n.Desired+n.Leaving > 0 {
			down = append(down, n.Name)
		}
	}
	if down != nil {
		all = append(all, finding{
			Code: "node_down", Problem: "The copies on " + list(down) + " are missing, so the cluster bears fewer failures.",
			Safe: "Start " + list(down) + ", or have the copies replaced with `drover drain " + strings.Join(down, " ") + "`. That takes three other nodes.",
		})
	}
	if s.warns(health.SetAsideFiles) {
		all = append(all, finding{
			Code: "set_aside_files", Problem: "Some files were set aside, and may hold the only copy of confirmed messages.",
			Safe: "Find them with `drover set-aside list`, and salvage them with `drover inspect`.",
		})
	}
	return all
}
