package imports

import (
	"slices"

	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/control/meta"
)

// A vhost's default delivery limit drops messages unless a dead-letter exchange keeps them, and that often comes from a policy.
// So the defaults take effect with the policies, or not at all. See journal/bugs/import-sets-a-default-limit-alone.md.

// withoutDefaults takes the defaults out of the labels of some sorted vhosts. An invalid label stays whole, for the metadata to refuse.
func withoutDefaults(labels []meta.VHostLabel, held []string) (rest []meta.VHostLabel, defaults map[string]policy.Defaults) {
	defaults = map[string]policy.Defaults{}
	for _, l := range labels {
		if _, isHeld := slices.BinarySearch(held, l.Name); isHeld && l.Check() == nil && l.Defaults != (policy.Defaults{}) {
			defaults[l.Name], l.Defaults = l.Defaults, policy.Defaults{}
		}
		rest = append(rest, l)
	}
	return rest, defaults
}

// leaveOutDeliveryLimits sets no new limit in a vhost that misses a policy which may have kept what the limit sheds.
func (in *importer) leaveOutDeliveryLimits(defaults map[string]policy.Defaults, existing *meta.Definitions, missed []meta.Policy) {
	for _, p := range missed {
		d, present := defaults[p.VHost], existing.LabelOf(p.VHost).Defaults.DeliveryLimit
		isLimit := func(n *int64) bool { return n != nil && *n != policy.None }
		isTighter := isLimit(d.DeliveryLimit) && (!isLimit(present) || *d.DeliveryLimit < *present)
		if isTighter && hasSafeguard(p) {
			in.skip("the default delivery limit of vhost '%s': without policy '%s' it could drop messages that were to be dead-lettered", p.VHost, p.Name)
			d.DeliveryLimit = nil
			defaults[p.VHost] = d
		}
	}
}
