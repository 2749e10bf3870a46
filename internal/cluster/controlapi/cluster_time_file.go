package controlapi

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"

	"ringstore/internal/base/sched"
)

// A node stores the latest cluster time, so that it can show a rollback of the controllers after its own restart. The file
// holds one frame with the catalog's fingerprint and the time. It is not synced: an older or absent value only shows less.
const (
	clusterTimeFileName = "cluster-time"
	clusterTimeFileSize = frameHeaderSize + 16
)

func encodeClusterTime(fingerprint uint64, clusterTime int64) []byte {
	body := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, fingerprint), uint64(clusterTime))
	return append(appendFrameHeader(nil, body), body...)
}

// loadClusterTime returns 0 unless directory holds an intact time for the catalog with fingerprint.
func loadClusterTime(directory string, fingerprint uint64) int64 {
	data, err := os.ReadFile(filepath.Join(directory, clusterTimeFileName))
	if err != nil || len(data) != clusterTimeFileSize {
		return 0
	}
	if clusterTime := int64(binary.LittleEndian.Uint64(data[len(data)-8:])); bytes.Equal(data, encodeClusterTime(fingerprint, clusterTime)) {
		return clusterTime
	}
	return 0
}

// startClusterTimeWriter overwrites the file until Close, in a goroutine that a hung disk may block.
func (f *Follower) startClusterTimeWriter() {
	file, err := os.OpenFile(filepath.Join(f.config.StateDirectory, clusterTimeFileName), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		f.config.Logger.Warn("cannot store cluster time", "state_directory", f.config.StateDirectory, "error", err)
		return
	}
	go func() {
		defer file.Close()
		for stored := f.storedClusterTime; sched.SleepContext(f.lifetime, HeartbeatInterval); {
			if clusterTime := f.ClusterTime().UnixMilli(); clusterTime > stored {
				// A failed write is repeated in the next interval.
				if _, err := file.WriteAt(encodeClusterTime(f.Current().Fingerprint(), clusterTime), 0); err == nil {
					stored = clusterTime
				}
			}
		}
	}()
}
