package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"ringstore/internal/cluster/config"
	"ringstore/internal/replication/blob"
	"ringstore/internal/storage"
)

// RecoverIndex is storage.RecoverIndex for a configured device that no node has open.
func RecoverIndex(
	ctx context.Context, setting config.Device, discardsUnidentified bool, reportProgress func(storage.RecoveryProgress),
) (storage.RecoveryProgress, error) {
	if err := checkMayRecover(setting); err != nil {
		return storage.RecoveryProgress{}, err
	}
	return storage.RecoverIndex(ctx, storage.RecoveryOptions{
		Options: storage.Options{
			Directory: setting.Directory, IndexDirectory: setting.IndexDirectory, CapacityBytes: uint64(setting.CapacityBytes),
			CacheBytes: setting.CacheBytes,
		},
		VerifyBlob: blob.VerifyRecoveredCopy, DiscardsUnidentified: discardsUnidentified, ReportProgress: reportProgress,
	})
}

func checkMayRecover(setting config.Device) error {
	if setting.IndexDirectory == "" {
		return errors.New("the device has no index_directory")
	}
	// The node consumes the marker when it opens the device.
	if !config.HasEmptyMarker(setting.IndexDirectory) {
		return fmt.Errorf("if the index is lost, mount the new disk and create %s", filepath.Join(setting.IndexDirectory, config.EmptyMarkerName))
	}
	info, err := os.Stat(setting.Directory)
	if err != nil {
		return err
	}
	if ownerID := info.Sys().(*syscall.Stat_t).Uid; os.Geteuid() == 0 && ownerID != 0 {
		return fmt.Errorf("the node could not open files of root; run the command as uid=%d, the owner of directory=%q", ownerID, setting.Directory)
	}
	return nil
}
