package wal

import "time"

// noteSyncTime adds the latest sync to Stats.SyncTime, less what its bytes would take on a modest disk.
func (l *Log) noteSyncTime(bytes int) {
	const modestBytesPerSecond = 20 << 20
	l.stats.SyncTime += max(0, l.stats.LastSync-time.Duration(bytes)*time.Second/modestBytesPerSecond)
}
