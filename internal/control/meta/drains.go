package meta

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
)

// DrainsMax is how many drains and repairs are remembered.
const DrainsMax = 32

// These are the values of DrainRecord.Kind and DrainRecord.State.
const (
	KindDrain  = "drain"
	KindRepair = "repair"

	DrainRunning   = "running"
	DrainDone      = "done"
	DrainCancelled = "cancelled" // by an undrain, or since a dead node came back
)

// A DrainRecord says what it took to move the copies off some nodes. It is for people, and decides nothing.
type DrainRecord struct {
	ID    uint64       `json:"id"`
	Kind  string       `json:"kind"`
	State string       `json:"state"`
	Nodes []string     `json:"nodes"`
	Cells []ident.Node `json:"-" cbor:"cells"`
	// BeganUnixMillis is by the clock of the metadata's leader. Millis is how long it took, or has so far.
	BeganUnixMillis int64 `json:"began_unix_ms"`
	Millis          int64 `json:"ms"`
	// IsPartial says that it was under way when its record began, so that all figures leave out its start.
	IsPartial bool `json:"partial,omitempty"`
	// IsFinal is set a few seconds after the end, when clients' latency up to that has been reported.
	IsFinal    bool `json:"final"`
	Copies     int  `json:"copies"`
	CopiesLeft int  `json:"copies_left"`
	// Bytes is what the nodes stored at the start, or -1 if one of them had not said so.
	Bytes int64 `json:"bytes"`
	// These are of the p99 of confirms on the worst node, in ms: its median and its peak in the minute before, and its peak since.
	// Zero says that nothing was confirmed, or that the metadata's leader was too new to know.
	UsualP99Before float64 `json:"p99_before_ms"`
	WorstP99Before float64 `json:"worst_p99_before_ms"`
	WorstP99       float64 `json:"worst_p99_ms"`
	// Waits add up to Millis.
	Waits []DrainWait `json:"waits"`
	// Samples are about StepMillis apart, and begin before the start.
	Samples    []DrainSample `json:"samples"`
	StepMillis int64         `json:"step_ms"`
}

// A DrainWait is the time for which one thing was what a drain waited for.
type DrainWait struct {
	For    string `json:"for"`
	Millis int64  `json:"ms"`
}

// A DrainSample is the state at some time since the start. P99 is the worst since the sample before.
type DrainSample struct {
	_          struct{} `cbor:",toarray"`
	Millis     int64    `json:"ms"`
	CopiesLeft int      `json:"copies_left"`
	// BytesLeft is for all the cluster's moves.
	BytesLeft int64   `json:"bytes_left"`
	P99       float64 `json:"p99_ms"`
}

// Clone returns a record that shares nothing with this one.
func (r DrainRecord) Clone() DrainRecord {
	r.Nodes, r.Cells, r.Waits, r.Samples = slices.Clone(r.Nodes), slices.Clone(r.Cells), slices.Clone(r.Waits), slices.Clone(r.Samples)
	return r
}

// DrainLog is the part of the State that has those records, oldest first. It is empty before version.Sixth.
type DrainLog struct {
	records []DrainRecord // replaced, never changed
}

// All returns the records.
func (l *DrainLog) All() []DrainRecord { return l.records }

// WithDrain returns the latest records of a list to which one has been added, or in which it has replaced its predecessor.
func WithDrain(records []DrainRecord, r DrainRecord) []DrainRecord {
	records = slices.Clone(records)
	if i := slices.IndexFunc(records, func(o DrainRecord) bool { return o.ID >= r.ID }); i < 0 {
		records = append(records, r)
	} else if records[i].ID == r.ID {
		records[i] = r
	} else {
		records = slices.Insert(records, i, r)
	}
	if len(records) > DrainsMax {
		oldest := max(0, slices.IndexFunc(records, func(o DrainRecord) bool { return o.IsFinal }))
		records = slices.Delete(records, oldest, oldest+1)
	}
	return records
}

// NoteDrain stores a record. Only the controller proposes it, and it needs version.Sixth.
type NoteDrain struct{ Record DrainRecord }

func (c NoteDrain) apply(s *State) (Result, *Error) {
	if s.Upgrade.Active < version.Sixth {
		return Result{}, Errorf(Precondition, "the record of a drain needs cluster version %d", version.Sixth)
	}
	s.Drains.records = WithDrain(s.Drains.records, c.Record)
	return Result{Changed: true}, nil
}
