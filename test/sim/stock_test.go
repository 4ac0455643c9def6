package sim

import "testing"

func TestStockMachines(t *testing.T) { runChosenSeeds(t, Stock) }

func TestWrongClocks(t *testing.T) { runFewSeeds(t, WrongClocks, 20) }

func TestFairWeather(t *testing.T) { runFewSeeds(t, FairWeather, 20) }
