package backup

import (
	"fmt"
	"regexp"
	"strconv"
)

// A store has the summaries in one folder, and all else in another. Each object's name begins with the ID of the backup that made it.
//
// Invariant: no name is given two contents. So a write that the store applies late, or twice, undoes nothing.
const summaryFolder, dataFolder = "backups", "data"

// ownName matches the objects that backups make, and gives the ID and the number of any checkpoint. No other object is ever read or deleted.
var ownName = regexp.MustCompile(`^(\d{8}T\d{6}Z-[0-9a-f]{6})\.(?:(?:([1-9]\d{0,8})\.)?(?:json|index)|lease|deleted|damaged|\d+(?:\.damaged)?)(?:\.tmp)?$`)

// ownerOf returns the empty ID for an object that no backup has made.
func ownerOf(object string) (id string, checkpoint int) {
	parts := ownName.FindStringSubmatch(object)
	if parts == nil {
		return "", 0
	}
	checkpoint, _ = strconv.Atoi(parts[2]) // It is zero if there is none.
	return parts[1], checkpoint
}

func (s *Summary) objectName(suffix string) string {
	if s.Checkpoint == 0 {
		return s.ID + suffix
	}
	return fmt.Sprint(s.ID, ".", s.Checkpoint, suffix)
}

func (s *Summary) indexName() string { return s.objectName(".index") }

func summaryName(id string) string     { return summaryPath(id + ".json") }
func summaryPath(object string) string { return summaryFolder + "/" + object }
func dataName(object string) string    { return dataFolder + "/" + object }

// A lease says that a backup runs, a tombstone that it is deleted, and a damage mark that it, or one of its packs, has failed a verification.
func leaseName(id string) string            { return id + ".lease" }
func tombstoneName(id string) string        { return id + ".deleted" }
func damageMarkName(idOrPack string) string { return idOrPack + damageSuffix }

func has(objects map[string]int64, name string) bool {
	_, exists := objects[name]
	return exists
}
