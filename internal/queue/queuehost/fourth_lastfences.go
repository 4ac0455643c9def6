package queuehost

// A gateway that was cut off while a queue ended must still learn which of its deliveries had gone back, or it would store the results of
// jobs that another worker has done. So nobody hears of a seal, and nobody deletes the queue's record, until the metadata has its last fences.

// owesFences reports whether a sealed copy has fences that it does not know to be saved.
func (m *Machine) owesFences() bool {
	o := &m.host.options
	return !m.hasSavedFences && o.SaveFences != nil && !m.state().IsFifth() && len(m.state().LastFences()) > 0
}

// saveFences is followed by a step.
func (l *leader) saveFences() {
	if l.isSavingFences {
		return
	}
	l.isSavingFences = true
	goOn := func() {
		l.isSavingFences = false
		l.stepSoon()
	}
	l.host.options.SaveFences(l.id, l.state().LastFences(), func(err error) {
		if err != nil {
			l.host.loop.After(retryAfter, goOn)
			return
		}
		l.hasSavedFences = true
		goOn()
	})
}
