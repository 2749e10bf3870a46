package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
)

// supersededFileName is in the state directory of a superseded process. Without it, a service manager would restart
// that process, and the two would supersede each other without end.
const supersededFileName = "superseded"

// checkNeverSuperseded refuses a start until the operator has removed the file.
func checkNeverSuperseded(stateDirectory string) error {
	path := filepath.Join(stateDirectory, supersededFileName)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return fmt.Errorf("%w; to use this host instead, stop that process and delete %s", ErrSuperseded, path)
}

// stopWhenSuperseded calls stop once the catalog shows another incarnation of a disk, unless ctx ends first.
func stopWhenSuperseded(ctx context.Context, follower *controlapi.Follower, disks *DiskSet, stateDirectory string, stop func(error)) {
	var cause error
	_, err := follower.WaitUntil(ctx, func(m *catalog.Map) bool {
		cause = cmp.Or(disks.CheckNotSuperseded(m), disks.checkStartsAreKnown())
		return cause != nil
	})
	if err != nil {
		return
	}
	slog.Error("stopping", "error", cause)
	if errors.Is(cause, errStartDiscarded) {
		stop(cause)
		return
	}
	stop(errors.Join(cause, os.WriteFile(filepath.Join(stateDirectory, supersededFileName), []byte(cause.Error()+"\n"), 0o600)))
}
