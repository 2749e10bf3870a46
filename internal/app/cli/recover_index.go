package cli

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"ringstore/internal/cluster/config"
	"ringstore/internal/service/node"
	"ringstore/internal/storage"
)

const recoveryReportInterval = time.Minute

// indexRecoveryResult counts the copies that this run of the command has read.
type indexRecoveryResult struct {
	Name              string `json:"name"`
	Result            string `json:"result"`
	VerifiedCount     int64  `json:"verified_copies"`
	VerifiedBytes     int64  `json:"verified_bytes"`
	CorruptCount      int64  `json:"corrupt_copies"`
	DamagedFrameCount int64  `json:"damaged_frames"`
	// UnidentifiedCount includes earlier runs.
	UnidentifiedCount int64 `json:"unidentified_copies"`
}

func newRecoverIndexCommand() *cobra.Command {
	command := newCommand("recover-index DEVICE...", "Build the lost indexes of stopped devices of --config from their hard disks")
	discardsUnidentified := command.Flags().Bool("discard-unidentified", false,
		"finish although some copies cannot be identified; the next start deletes them, and repair rebuilds them from other nodes")
	command.RunE = func(command *cobra.Command, names []string) error {
		file, err := loadNodeConfig(command)
		if err != nil {
			return err
		}
		for _, name := range names {
			if !slices.ContainsFunc(file.Devices, func(setting config.Device) bool { return setting.Name == name }) {
				return newUsageError("no [[device]] table has name=%q", name)
			}
		}
		settings := slices.DeleteFunc(file.Devices, func(setting config.Device) bool { return !slices.Contains(names, setting.Name) })
		results, errs := make([]indexRecoveryResult, len(settings)), make([]error, len(settings))
		var group sync.WaitGroup
		for index, setting := range settings {
			group.Go(func() { results[index], errs[index] = recoverIndex(command, setting, *discardsUnidentified) })
		}
		group.Wait()
		return errors.Join(append(errs, printResult(command, map[string]any{"devices": results}, func(writer io.Writer) {
			fmt.Fprintln(writer, "DEVICE\tRESULT\tVERIFIED COPIES\tBYTES\tCORRUPT COPIES\tDAMAGED FRAMES\tUNIDENTIFIED COPIES")
			for _, r := range results {
				fmt.Fprintf(writer, "%s\t%s\t%d\t%d\t%d\t%d\t%d\n",
					r.Name, r.Result, r.VerifiedCount, r.VerifiedBytes, r.CorruptCount, r.DamagedFrameCount, r.UnidentifiedCount)
			}
		}))...)
	}
	return command
}

func recoverIndex(command *cobra.Command, setting config.Device, discardsUnidentified bool) (indexRecoveryResult, error) {
	reports := rate.Sometimes{Interval: recoveryReportInterval}
	progress, err := node.RecoverIndex(command.Context(), setting, discardsUnidentified, func(progress storage.RecoveryProgress) {
		reports.Do(func() {
			command.PrintErrf("%s: read %d of %d files\n", setting.Name, progress.ScannedFileCount, progress.FileCount)
		})
	})
	result := indexRecoveryResult{
		Name: setting.Name, Result: "recovered", VerifiedCount: progress.VerifiedCount, VerifiedBytes: progress.VerifiedBytes,
		CorruptCount: progress.RejectedCount, DamagedFrameCount: progress.DamagedFrameCount, UnidentifiedCount: progress.UnidentifiedCount,
	}
	switch {
	case errors.Is(err, storage.ErrIndexExists):
		result.Result = "unchanged"
	case errors.Is(err, storage.ErrUnidentifiedBlobs):
		result.Result = "unfinished"
		return result, fmt.Errorf("device=%q: %w; put the old index back, or check with `ringstore verify` that other nodes have every object "+
			"and repeat the command with --discard-unidentified, which reads nothing again", setting.Name, err)
	case err != nil:
		result.Result = "failed"
		return result, fmt.Errorf("device=%q: %w", setting.Name, err)
	}
	return result, nil
}
