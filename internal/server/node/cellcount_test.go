package node

import "testing"

func TestTheDefaultNumberOfCells(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*means)
		want   int
	}{
		"a large machine":              {func(*means) {}, 9},
		"eight cores":                  {func(m *means) { m.processors = 8 }, 4},
		"eight cores and trunks":       {func(m *means) { m.processors, m.machines, m.usesTrunks = 8, 48, true }, 5},
		"that node, before it knows":   {func(m *means) { m.processors, m.machines, m.cellsOnDisk = 8, 0, 5 }, 5},
		"three cores and trunks":       {func(m *means) { m.processors, m.usesTrunks = 3, true }, 1},
		"four cores":                   {func(m *means) { m.processors = 4 }, 3},
		"three cores":                  {func(m *means) { m.processors = 3 }, 1},
		"little work":                  {func(m *means) { m.hasWork = false }, 1},
		"the work has gone":            {func(m *means) { m.hasWork, m.cellsOnDisk = false, 5 }, 5},
		"a small voter of many":        {func(m *means) { m.processors, m.machines, m.isEmptyVoter = 2, 48, true }, 2},
		"that node, restarted":         {func(m *means) { m.processors, m.machines, m.cellsOnDisk = 2, 48, 2 }, 2},
		"a small voter of few":         {func(m *means) { m.processors, m.isEmptyVoter = 2, true }, 1},
		"more processors than cores":   {func(m *means) { m.cores = 2 }, 1},
		"three nodes on the machine":   {func(m *means) { m.sharers = 3 }, 5},
		"48 nodes on the machine":      {func(m *means) { m.sharers = 48 }, 1},
		"little memory":                {func(m *means) { m.memoryBytes = 2 << 30 }, 1},
		"large messages":               {func(m *means) { m.messageBytes = 1 << 30 }, 3},
		"a small disk":                 {func(m *means) { m.diskBytes = 1 << 30 }, 1},
		"a large cluster":              {func(m *means) { m.machines = 48 }, 5},
		"a cluster that has grown":     {func(m *means) { m.machines, m.cellsOnDisk = 48, 9 }, 9},
		"neighbours have come":         {func(m *means) { m.sharers, m.cellsOnDisk = 48, 5 }, 5},
		"a neighbour is down":          {func(m *means) { m.sharers, m.cellsOnDisk = 2, 5 }, 5},
		"the machine has been shrunk":  {func(m *means) { m.processors, m.cellsOnDisk = 2, 5 }, 1},
		"the machine has become large": {func(m *means) { m.cellsOnDisk = 4 }, 9},
	} {
		m := means{processors: 32, cores: 32, sharers: 1, memoryBytes: 64 << 30, diskBytes: 1 << 40, machines: 3, cellsOnDisk: 1, hasWork: true}
		if c.change(&m); m.cells() != c.want {
			t.Errorf("%s: got %d, want %d", name, m.cells(), c.want)
		}
	}
}
