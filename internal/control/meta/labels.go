package meta

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/version"
)

// These bound what tools may keep in the metadata.
const (
	labelBytesMax       = 64 << 10
	globalParametersMax = 256
)

// Labels are what people and tools keep in the metadata about vhosts and the cluster.
// The lists are immutable, and in order of name.
type Labels struct {
	VHostLabels      []VHostLabel
	GlobalParameters []GlobalParameter
}

// VHostLabel describes a vhost, and has the settings of the vhost as a whole: see defaults.go.
type VHostLabel struct {
	Name, Description string
	Tags              []string
	DefaultQueueType  string
	// These need version.Third. Protected refuses the deletion of the vhost.
	Defaults  policy.Defaults `cbor:",omitzero"`
	Protected *bool           `cbor:",omitzero"`
}

// GlobalParameter is a named JSON value.
type GlobalParameter struct{ Name, Value string }

// ClusterNameParameter is the global parameter in which RabbitMQ keeps the cluster's name.
const ClusterNameParameter = "cluster_name"

// ClusterName returns the value of ClusterNameParameter, or "".
func (s *State) ClusterName() string {
	p, _ := find(s.labels.GlobalParameters, GlobalParameter{Name: ClusterNameParameter}, compareGlobalParameters)
	return p.Value
}

// LabelVHost replaces a vhost's label. A setting that the label leaves empty keeps its value.
type LabelVHost struct {
	Label VHostLabel
	By    string `cbor:",omitempty"`
}

// SetGlobalParameter adds or replaces a parameter or, if its Value is empty, removes it.
type SetGlobalParameter struct {
	Parameter GlobalParameter
	By        string
}

func compareVHostLabels(a, b VHostLabel) int           { return cmp.Compare(a.Name, b.Name) }
func compareGlobalParameters(a, b GlobalParameter) int { return cmp.Compare(a.Name, b.Name) }

// LabelOf returns a vhost's label, which may have only its name.
func (l Labels) LabelOf(vhost string) VHostLabel {
	label, _ := find(l.VHostLabels, VHostLabel{Name: vhost}, compareVHostLabels)
	label.Name = vhost
	return label
}

// Check says what is wrong with a label.
func (l VHostLabel) Check() *Error {
	if !slices.Contains([]string{"", "classic", "quorum"}, l.DefaultQueueType) {
		return Errorf(Invalid, "the default queue type is classic or quorum, not %.100q", l.DefaultQueueType)
	}
	if len(fmt.Sprint(l.Description, l.Tags)) > labelBytesMax {
		return Errorf(Invalid, "a vhost's description and tags may have at most %d bytes (%w)", labelBytesMax, health.LabelBytes)
	}
	if err := l.Defaults.Check(); err != nil {
		return Errorf(Invalid, "%w", err)
	}
	return nil
}

func (c LabelVHost) apply(s *State) (Result, *Error) {
	l := c.Label
	if s.Upgrade.Active < version.Third {
		l = l.WithoutThird()
	}
	v, err := s.VHosts.vhost(l.Name)
	if err = cmp.Or(err, l.Check()); err != nil {
		return Result{}, err
	}
	old := s.labels.LabelOf(l.Name)
	l.DefaultQueueType = cmp.Or(l.DefaultQueueType, old.DefaultQueueType)
	l.Defaults, l.Protected = l.Defaults.Or(old.Defaults), cmp.Or(l.Protected, old.Protected)
	s.enact(v, old, l, c.By)
	s.labels.VHostLabels = with(s.labels.VHostLabels, l, compareVHostLabels)
	return Result{Changed: true}, nil
}

func (c SetGlobalParameter) apply(s *State) (Result, *Error) {
	p, all := c.Parameter, s.labels.GlobalParameters
	old, existed := find(all, p, compareGlobalParameters)
	switch {
	case p.Value == "" && !existed:
		return Result{}, Errorf(NotFound, "no global parameter '%s'", p.Name)
	case p.Value == "":
		s.labels.GlobalParameters = without(all, func(o GlobalParameter) bool { return o == old })
		s.Audit.note(c.By, fmt.Sprintf("delete global parameter %q", p.Name), nil)
	case p == old:
		return Result{}, nil
	case len(p.Name)+len(p.Value) > labelBytesMax || !existed && len(all) >= globalParametersMax:
		return Result{}, Errorf(Invalid, "there may be %d global parameters, of %d bytes each (%w)", globalParametersMax, labelBytesMax, health.LabelBytes)
	default:
		s.labels.GlobalParameters = with(all, p, compareGlobalParameters)
		s.Audit.note(c.By, fmt.Sprintf("set global parameter %.255q", p.Name), nil)
	}
	return Result{Changed: true}, nil
}
