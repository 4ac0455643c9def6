package amqp1

import "github.com/drover-mq/drover/internal/amqp"

// WithoutEntries removes some message annotations and application properties from the sections that a header keeps.
// All other bytes of the sections stay as they were. It leaves the headers that were made from those entries.
func WithoutEntries(h amqp.Header, isUnwanted func(name []byte) bool) amqp.Header {
	var s Sections
	if !s.parseKept(h.Raw().Headers) || !s.annotations.has(isUnwanted) && !s.applicationProperties.has(isUnwanted) {
		return h
	}
	hollow := s.annotations.appendWithout(nil, CodeMessageAnnotations, s.annotationSection, isUnwanted)
	hollow = append(hollow, s.propertySections[:s.applicationAt]...)
	hollow = s.applicationProperties.appendWithout(hollow, CodeApplicationProperties, s.propertySections[s.applicationAt:], isUnwanted)
	return h.WithField(amqp.SectionsField, append(append(hollow, s.bodySections...), s.footerSection...))
}

func (e entries) has(matches func(name []byte) bool) bool {
	for key := range e.all() {
		if matches(key.text()) {
			return true
		}
	}
	return false
}

// appendWithout appends the section that holds the entries, less those that are unwanted.
func (e entries) appendWithout(b []byte, code Code, section []byte, isUnwanted func(name []byte) bool) []byte {
	if !e.has(isUnwanted) {
		return append(b, section...)
	}
	var kept Map
	for key, value := range e.all() {
		if !isUnwanted(key.text()) {
			kept = append(kept, Pair{key, value})
		}
	}
	return AppendSection(b, code, kept)
}
