package sim

import "testing"

func TestBackups(t *testing.T) { runFewSeeds(t, Backups, 4) }

func TestBackupsAmidMoves(t *testing.T) { runFewSeeds(t, BackupsAmidMoves, 4) }

func TestBackupsAmidWorkers(t *testing.T) { runFewSeeds(t, BackupsAmidWorkers, 4) }

func TestBackupsAmidEndings(t *testing.T) { runFewSeeds(t, BackupsAmidEndings, 4) }

func TestBackupsOfShelves(t *testing.T) { runFewSeeds(t, BackupsOfShelves, 4) }
