package health

import "slices"

// SetSiblings tells a monitor how to find those of the other cells on its machine.
func (m *Monitor) SetSiblings(find func() []*Monitor) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.siblings = find
}

func (m *Monitor) ofMachine() []*Monitor {
	if m == nil {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.siblings == nil {
		return []*Monitor{m}
	}
	return slices.Insert(m.siblings(), 0, m)
}

// MachineWarnings is Warnings for all the cells of the monitor's machine.
func (m *Monitor) MachineWarnings() []Warning {
	var all []Warning
	for _, cell := range m.ofMachine() {
		all = append(all, cell.Warnings()...)
	}
	return Merge(all)
}

// MachineRefusals is Refusals for all the cells of the monitor's machine.
func (m *Monitor) MachineRefusals(l Limit) (total uint64) {
	for _, cell := range m.ofMachine() {
		total += cell.Refusals(l)
	}
	return total
}
