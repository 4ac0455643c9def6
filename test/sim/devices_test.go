package sim

import "testing"

func TestDevices(t *testing.T) { runChosenSeeds(t, Devices) }
