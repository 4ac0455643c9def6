package queue

// Options change what a command does. They are stored, so each keeps its bit for good, and a new one goes at the end.
type Options uint64

// The options, with the verbs that each goes with.
const (
	// These need version.Third.

	// IgnoreUnacked has a Seal with both IfUnused and IfEmpty count only ready messages, as it does with either alone.
	// It also marks the Claim of a Seal that has only IfUnused.
	IgnoreUnacked Options = 1 << iota
	// StartsRun and ContinuesRun go with a Publish that has RefuseIfFull. Once a message of a run is refused, so is
	// the rest of the run, which would otherwise pass it. A queue follows one run at a time.
	StartsRun
	ContinuesRun
	// FromWorker marks a Publish from a channel that acknowledges deliveries. Its acks wait for it, so it may use room that is kept from others.
	// A deferred Publish also gets the mark if such a one, or a Forward, waits behind it.
	FromWorker
	// IsRestored marks a Publish or a Forward by which an operator puts a message back. De-duplication never drops it.
	IsRestored
	// NeverDied marks a Forward of a message that has been in no application's queue. De-duplication treats it as a Publish.
	NeverDied
	// IsResult marks the Forward of a transaction's message. It has passed a Vet, so no length limit refuses it.
	IsResult
	// SparesResults has a Seal give Passing while the queue has the messages of a transaction. It has a Claim count those in place of dead letters.
	SparesResults

	// These need version.Fourth.

	// AddsOne has a Vet ask about one more message, whose IDs are in Data: see VetOneMore.
	AddsOne
	// NeverStarted marks the Cancel or Release of a consumer whose client was never told that it had begun. It ends no auto-delete queue.
	NeverStarted
	// MayRepeat has the message of a Publish be delivered with the redelivered flag.
	MayRepeat
	// MindsTransit has a Purge or a Seal give InTransit rather than take a delivery that no client has for one that a client holds.
	MindsTransit
	// LeftEarlier marks the Cancel or Release of a consumer whose client has not been heard since a fence or a standstill: see lateness.
	LeftEarlier
	// IsBroadcast marks a Publish or a Vet of a message that is not meant for this queue alone: see waivesLimitFor.
	IsBroadcast
	// IsLastChance marks the Vet of a commit with a job that cannot come again: see isOverfull.
	IsLastChance
	// IsSpare marks a Publish or a Forward of a subscriber's copy of a broadcast: see fate.go. A queue ignores it before version.Seventh.
	IsSpare

	// These need version.Third.

	// FromBackup marks a Forward that restores a message.
	FromBackup
	// diedReasonUnit begins three bits that go with FromBackup. They are zero, or one more than the Reason of a message that had died.
	diedReasonUnit
	_
	_

	// These need version.Fourth.

	// HadWaited says that the stamp has WaitedMillis.
	HadWaited
	// WasOverLimit lets a restored message past a length limit, and has it push none out.
	WasOverLimit
	// wasHeld goes with that, for a message which a consumer held, and which so took no room under the limit. Alone it has no effect, and needs only version.Third.
	wasHeld
	// OutlivesTTL keeps the queue's TTL from the message of a Publish.
	OutlivesTTL
	// wasToBeKept says that the Reason of a restored dead letter is one that MustBeKept.
	wasToBeKept
	// InExchange marks a Publish with IsResult that the queue has refused before. It refuses it again if that has made a dead letter.
	// A queue ignores it before version.Seventh.
	InExchange
	// KeepIfStranded marks a Publish, a Forward or a Vet of a message that goes to the quarantine if it is Stranded.
	KeepIfStranded
	// HasAddressBook marks a Commit whose Transaction has a Book, and a short Address.
	HasAddressBook
	// WasStranded marks the Forward that takes a stranded message to the quarantine: see Stats.StrandedBytes.
	WasStranded
	// CameLate marks a Cancel or Release that has been long on its way from its client.
	CameLate

	// These need version.Fifth.

	// Closes makes sure that the queue of a Seal follows that version, even if its leader has yet to hear of it.
	// It also marks the Claim of a Seal that has no condition.
	Closes
	// Erases has the queue of a Seal drop all that it owes, and be sealed at once.
	Erases
	// ClientFailed marks the Cancel or Release of a consumer that ends without its client's asking.
	// On a KeepHeld it says that the client has tried to finish none of those, so they may be a subscriber's broadcasts. An open queue then marks none.
	ClientFailed
	_
	_
	_
	// IsBrought marks the Publish or Forward of a message that an operator's tool has brought: see marks.go.
	IsBrought

	// These need version.Sixth.

	// Widens has a Credit make its consumer's window WideWindowBytes. One without it makes that WindowBytes again.
	Widens

	// These need version.Seventh.

	// IsFirstWill and IsLaterWill mark the Publish of a will of MQTT, by its first sender and by any other: see Thrift.
	IsFirstWill
	IsLaterWill
	// PrecedesWill marks a Publish whose message has WillHeader. A queue that remembers that will refuses it.
	PrecedesWill
)

// diedReasonMax is the most that the bits from diedReasonUnit on can say.
const diedReasonMax = 7

// format is the oldest format of entry that can have the options.
func (o Options) format() byte {
	const fourth = (IsLastChance<<1 - AddsOne) | (Closes-HadWaited)&^wasHeld
	switch {
	case o > Widens:
		return seventhFormat
	case o >= Widens:
		return sixthFormat
	case o >= Closes:
		return fifthFormat
	case o&fourth != 0:
		return fourthFormat
	case o != 0:
		return thirdFormat
	}
	return plainFormat
}

// MarkLate sets CameLate, if the command is a Cancel or a Release.
func (c *Command) MarkLate() {
	if c.Verb == Cancel || c.Verb == Release {
		c.Options |= CameLate
	}
}
