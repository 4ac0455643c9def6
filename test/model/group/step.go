package group

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// Step is one thing that happens. A trace has one on each line, as String writes them.
type Step struct {
	Op Op
	// Node acts, or sends. Peer receives, or is who the act is about.
	Node, Peer Node
	// Arg is the last index of an Append, or the place of a Change in the scene's list.
	Arg  uint8
	Fate Fate
}

// Op is a kind of Step.
type Op uint8

// The steps. Those from Append on have a Peer.
const (
	Campaign    Op = iota // wins a pre-vote, and enters the next term
	Caretake              // the same for a learner
	Propose               // appends an entry to the leader's log, unsynced
	Change                // the same for a membership change
	BeginEra              // the same for member.BeginEra
	Sync                  // completes the node's writes
	StepDown              // has a leader give up
	Bootstrap             // creates one of the first replicas late, which leads if Arg is 1
	Hurry                 // ends the patience that puts off a fence
	SecondRound           // calls AskAgain
	GiveUp                // is the timer that NoTimer forbids
	Crash                 // restarts the node with evidence that its disk is sound
	PowerCut              // restarts it without
	CopyDisk              // makes a copy of its disk
	Restore               // restarts it on that copy, unnoticed
	RestoreLost           // the same, but it is noticed
	Tear                  // restarts it without its last entry, which is noticed
	Empty                 // destroys its disk
	Shelve                // cuts its power, and starts an empty disk under its name
	PutBack               // starts it on its own disk again
	Resume                // lifts its suspensions
	Append                // sends entries and the commit index, or creates the replica
	RequestVote           // asks for a vote
	Tell                  // is any other message: a term, a commit index, proof of removal
	Ask                   // sends a rejoining replica's question
	Deliver               // hands over a late message
	Suspend               // suspends the peer
	Testify               // suspends the peer, and leaves a testament for it
	Waive                 // is an operator's word not to wait for the peer
	Offer                 // sends a snapshot of what is applied
	Fetch                 // takes missing bodies from the peer
	Stop                  // stops in order, names the peer as its witness, and starts again
	Release               // hears that the peer has resigned as its witness
)

var opNames = []string{
	"campaign", "caretake", "propose", "change", "begin-era", "sync", "step-down", "bootstrap", "hurry", "second-round", "give-up",
	"crash", "power-cut", "copy-disk", "restore", "restore-lost", "tear", "empty", "shelve", "put-back", "resume",
	"append", "request-vote", "tell", "ask", "deliver", "suspend", "testify", "waive", "offer", "fetch", "stop", "release",
}

// Fate is what becomes of a message and its reply.
type Fate uint8

// The fates. A message that is lost is no step at all.
const (
	Prompt Fate = iota
	ReplyLost
	ReplyLate
	Late
)

var fateNames = []string{"", "reply-lost", "reply-late", "late"}

func (s Step) String() string {
	words := []string{opNames[s.Op], s.Node.String()}
	if s.Op >= Append {
		words = append(words, s.Peer.String())
	}
	if s.Op == Append || s.Op == Change || s.Arg != 0 {
		words = append(words, strconv.Itoa(int(s.Arg)))
	}
	return strings.TrimSpace(strings.Join(append(words, fateNames[s.Fate]), " "))
}

var comment = regexp.MustCompile("#.*")

func isSeparator(r rune) bool { return r == '\n' || r == ',' }

// ParseTrace reads steps that are separated by commas or lines. A # begins a comment.
func ParseTrace(text string) (trace []Step, _ error) {
	for line := range strings.FieldsFuncSeq(comment.ReplaceAllString(text, ""), isSeparator) {
		words := strings.Fields(line)
		if len(words) == 0 {
			continue
		}
		s, ok := parseStep(words)
		if !ok {
			return nil, fmt.Errorf("%q is not a step", strings.TrimSpace(line))
		}
		trace = append(trace, s)
	}
	return trace, nil
}

func parseStep(words []string) (s Step, ok bool) {
	op := slices.Index(opNames, words[0])
	if op < 0 || len(words) < 2 {
		return s, false
	}
	s.Op, s.Node = Op(op), Node(words[1][0]-'A')
	for _, word := range words[2:] {
		number, err := strconv.Atoi(word)
		switch fate := slices.Index(fateNames, word); {
		case fate > 0:
			s.Fate = Fate(fate)
		case err == nil:
			s.Arg = uint8(number)
		default:
			s.Peer = Node(word[0] - 'A')
		}
	}
	return s, s.String() == strings.Join(words, " ")
}
