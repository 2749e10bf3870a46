package scenario

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"ringstore/internal/devcluster"
	"ringstore/internal/scenario/diskcheck"
)

const (
	// pauseDelay lets the system calls of a process end after SIGSTOP.
	pauseDelay = 20 * time.Millisecond
	// pausedDiskConcurrency keeps the pauses within the fault model.
	pausedDiskConcurrency  = 2
	stoppedDiskConcurrency = 16
)

func (r *run) openDisk(h host) (*diskcheck.Disk, error) {
	return diskcheck.OpenDisk(filepath.Join(h.node.DataDirectory, devcluster.DeviceName), r.getMap().ClusterID, h.device)
}

// runWhilePaused calls action while the disk of a node does not change.
func runWhilePaused(h host, action func() error) error {
	if !h.node.IsRunning() {
		return action()
	}
	if err := h.node.Pause(); err != nil {
		return err
	}
	time.Sleep(pauseDelay)
	return errors.Join(action(), h.node.Resume())
}

// collectDisks returns the disks that it has opened, also with an error.
func collectDisks(hosts []host, concurrency int, open func(host) (*diskcheck.Disk, error)) ([]*diskcheck.Disk, error) {
	var group errgroup.Group
	group.SetLimit(concurrency)
	disks := make([]*diskcheck.Disk, len(hosts))
	for index, h := range hosts {
		group.Go(func() (err error) {
			disks[index], err = open(h)
			return err
		})
	}
	err := group.Wait()
	return slices.DeleteFunc(disks, func(d *diskcheck.Disk) bool { return d == nil }), err
}

// snapshotDisks pauses each node while it reads its disk. The results are closed.
func (r *run) snapshotDisks(hosts ...host) ([]*diskcheck.Disk, error) {
	return collectDisks(hosts, pausedDiskConcurrency, func(h host) (disk *diskcheck.Disk, err error) {
		if err := r.ctx.Err(); err != nil {
			return nil, err
		}
		err = runWhilePaused(h, func() (err error) {
			if disk, err = r.openDisk(h); err != nil {
				return err
			}
			return disk.Close()
		})
		return disk, err
	})
}

// saveDiskImage returns the directory of a copy of the node's data.
func (r *run) saveDiskImage(h host) (string, error) {
	directory := filepath.Join(r.options.Directory, "images", h.node.Name)
	return directory, runWhilePaused(h, func() error { return h.node.CopyDataDirectory(directory) })
}

func (r *run) checkStoppedDisks() error {
	status, statusErr := r.cluster.Admin.GetStatus()
	m, mapErr := r.cluster.Admin.FetchMap(r.ctx)
	if err := errors.Join(statusErr, mapErr, r.cluster.CheckCrashes(), r.cluster.Stop()); err != nil {
		return err
	}
	r.addCount("refused_removals", int(status.RefusedRemovalCount))
	r.logEvent("repair has finished at ring epoch %d; stopped every process", m.Epoch)
	disks, err := collectDisks(r.listHosts(), stoppedDiskConcurrency, r.openDisk)
	if err == nil {
		summary := diskcheck.CheckDisks(m, disks, r.addViolation)
		r.addCount("records_on_disk", summary.RecordCount)
		r.addCount("verified_copies_on_disk", summary.CopyCount)
		r.logEvent("read %d disks: %d object records reference %d verified copies", len(disks), summary.RecordCount, summary.CopyCount)
	}
	for _, d := range disks {
		err = errors.Join(err, d.Close())
	}
	return err
}

// restoreDiskImage restarts the node from the result of saveDiskImage, and deletes that.
func restoreDiskImage(h host, directory string) error {
	return errors.Join(h.node.Kill(), h.node.ReplaceDataDirectory(directory), os.RemoveAll(directory), h.node.Start())
}
