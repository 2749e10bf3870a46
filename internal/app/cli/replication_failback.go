package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/admin"
)

// failback moves the primary role from peer to local. It can be repeated after an interruption at any step.
type failback struct {
	ctx                context.Context
	local, peer        *admin.Site
	acceptsDifferences bool
	// Unreplicated is the comparison at peer, Adopted its backfill, and Backfill that of local. Each may be nil.
	Unreplicated *admin.Link `json:"unreplicated,omitempty"`
	Adopted      *admin.Link `json:"adopted,omitempty"`
	Backfill     *admin.Link `json:"backfill,omitempty"`
	// UndeliveredCount is the backlog of local, which includes its deletions.
	UndeliveredCount int64 `json:"undelivered_events"`
	// Refused holds some of the changes that one site has not applied, with their causes.
	Refused []string `json:"refused_changes,omitempty"`
}

func runFailback(in *invocation) error {
	local, err := in.openSite(admin.RoleReplica, admin.RoleFenced, admin.RolePrimary)
	if err != nil {
		return err
	}
	client, err := in.openPeer()
	if err != nil {
		return err
	}
	defer client.Close()
	peer, err := client.OpenSite(in.Context(), local.Bucket.Import.SourceBucket)
	if err != nil {
		return fmt.Errorf("other site: %w", err)
	}
	f := &failback{ctx: in.Context(), local: local, peer: peer, acceptsDifferences: in.isFlagTrue(acceptDifferencesFlag)}
	steps, err := f.planSteps(in.isFlagTrue("stay-replica"))
	if err != nil {
		return err
	}
	if err := in.requireConfirmation(local.Bucket.Name, f.writeReports); err != nil {
		return err
	}
	result := changeResult{IsApplied: !in.isFlagTrue("dry-run")}
	if result.IsApplied {
		if err = f.runSteps(steps...); err != nil {
			err = fmt.Errorf("the failback is incomplete, with role=%s here and role=%s at the other site: %w", local.Role(), peer.Role(), err)
		}
	}
	message := selectText(err != nil, "Incomplete.", "This site is the "+local.Role()+".")
	if printErr := in.printOutcome(result, f, f.writeReports, message); err == nil {
		return printErr
	}
	return err
}

func (f *failback) runSteps(steps ...func() error) error {
	defer showProgress(f.local, f.peer)()
	return runInOrder(steps...)
}

func runInOrder(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func (f *failback) setMode(site *admin.Site, mode controlapi.LinkMode) func() error {
	return func() error { return site.SetMode(f.ctx, mode) }
}

func (f *failback) waitForRun(site *admin.Site, result **admin.Link) func() error {
	return func() error {
		link, err := site.WaitForRun(f.ctx)
		*result = &link
		return err
	}
}

var (
	modeReplica   = controlapi.LinkMode{}
	modeFollowing = controlapi.LinkMode{IsDryRun: true}
	modeFenced    = controlapi.LinkMode{IsPaused: true}
	modePrimary   = controlapi.LinkMode{IsPrimary: true, IsPaused: true}
	modeAdopting  = controlapi.LinkMode{IsPrimary: true}
	modeComparing = controlapi.LinkMode{IsPrimary: true, IsDryRun: true}
)

// planSteps compares the sites if local may have changes of its own. It changes neither a role nor a run that writes.
func (f *failback) planSteps(staysReplica bool) (steps []func() error, _ error) {
	local, peer := f.local, f.peer
	switch link := peer.Bucket.Import.FindLink(); {
	case link == nil || link.ID != local.Bucket.Import.Link.ID || formatIdentity(local) == formatIdentity(peer):
		return nil, fmt.Errorf("--peer-config names no cluster that is linked to bucket=%q", local.Bucket.Name)
	case local.Role() == admin.RolePrimary && peer.Role() == admin.RoleFenced && !staysReplica:
		return []func() error{f.finishSwitch}, nil
	case local.Role() == admin.RolePrimary && peer.Role() == admin.RoleReplica && !staysReplica:
		return nil, nil
	case local.Role() == admin.RoleReplica && peer.Role() == admin.RoleFenced && !staysReplica:
		// An interrupted failback has already run its backfill.
		if local.Bucket.Import.IsDryRun {
			steps = append(steps, f.setMode(local, modeReplica))
		}
		return append(steps, f.switchRoles), nil
	case peer.Role() != admin.RolePrimary:
		return nil, fmt.Errorf("the other site has role=%s: run `ringstore replication failover` there first", peer.Role())
	}
	if local.Role() != admin.RoleReplica {
		if err := f.runSteps(f.compareAtPeer, f.countUndelivered); err != nil {
			return nil, err
		}
		steps = append(steps, f.setMode(local, modeFenced), func() error { return f.adoptChanges(local, peer) }, f.setMode(local, modeFollowing))
	}
	// The backfill follows the backlog of peer. It would otherwise apply queued expiries without the evidence that a restore needs.
	steps = append(steps, f.waitForDelivery(peer), f.restartBackfill, f.waitForBackfill(local, &f.Backfill))
	if staysReplica {
		return steps, nil
	}
	return append(steps, func() error { return peer.Reload(f.ctx) }, f.setMode(peer, modeFenced), f.switchRoles), nil
}

// compareAtPeer only describes an adoption that has begun, because a comparison would end it.
func (f *failback) compareAtPeer() error {
	if f.peer.Bucket.Import.AcceptsWrites() {
		link, err := f.peer.Inspect(f.ctx)
		f.Adopted = &link
		return err
	}
	if err := f.peer.SetMode(f.ctx, modeComparing); err != nil {
		return err
	}
	return f.waitForRun(f.peer, &f.Unreplicated)()
}

// adoptChanges gives primary the versions, deletions and locks of fenced.
func (f *failback) adoptChanges(fenced, primary *admin.Site) error {
	// Another command may have compared the sites since the plan.
	return runInOrder(func() error { return primary.Reload(f.ctx) }, f.setMode(primary, modeAdopting), f.waitForDelivery(fenced),
		f.waitForBackfill(primary, &f.Adopted), f.setMode(primary, modePrimary))
}

// restartBackfill also replaces a backfill that a gap has started.
func (f *failback) restartBackfill() error {
	return runInOrder(func() error { return f.local.Reload(f.ctx) }, f.setMode(f.local, modeReplica))
}

// switchRoles makes local, a replica, the primary. peer is fenced, and takes writes again if its changes do not all arrive.
func (f *failback) switchRoles() error {
	if err := runInOrder(f.waitForDelivery(f.peer), func() error { return f.local.Reload(f.ctx) }, f.waitForBackfill(f.local, &f.Backfill)); err != nil {
		if f.ctx.Err() == nil && f.local.Reload(f.ctx) == nil && f.local.Role() == admin.RoleReplica {
			return errors.Join(err, f.peer.SetMode(f.ctx, modePrimary))
		}
		return err
	}
	// peer must not fetch from local before local has its edits.
	return runInOrder(f.setMode(f.local, modePrimary), f.setMode(f.peer, modeReplica))
}

// finishSwitch makes peer, which is fenced, the replica of local. An empty backlog there does not prove that an adoption has ended.
func (f *failback) finishSwitch() error {
	if err := f.adoptChanges(f.peer, f.local); err != nil {
		return err
	}
	return f.peer.SetMode(f.ctx, modeReplica)
}

// refuseDifferences returns nil if the operator has accepted them.
func (f *failback) refuseDifferences(cause error) error {
	if f.acceptsDifferences {
		return nil
	}
	return fmt.Errorf("%w: resolve them and repeat the command, or add --%s", cause, acceptDifferencesFlag)
}

func (f *failback) waitForDelivery(site *admin.Site) func() error {
	return func() error {
		link, err := site.WaitForDelivery(f.ctx)
		if !errors.Is(err, admin.ErrDeferred) {
			return err
		}
		f.Refused = slices.Compact(slices.Sorted(slices.Values(append(f.Refused, link.Queue.Deferred.Causes...))))
		return f.refuseDifferences(err)
	}
}

func (f *failback) countUndelivered() error {
	link, err := f.local.Inspect(f.ctx)
	if err == nil && link.Queue == nil {
		return fmt.Errorf("read the backlog: %s", link.QueueError)
	} else if err == nil {
		f.UndeliveredCount = link.Queue.EventCount
	}
	return err
}

// waitForBackfill fails unless the latest run of site has left no difference.
func (f *failback) waitForBackfill(site *admin.Site, result **admin.Link) func() error {
	return func() error {
		if err := f.waitForRun(site, result)(); err != nil {
			return err
		}
		if (*result).IsVerification {
			return errors.New("a comparison has replaced the backfill: repeat the command")
		}
		if count := (*result).Report.Counts.CountDifferences(); count > 0 {
			return f.refuseDifferences(fmt.Errorf("version_count=%d differ between the sites", count))
		}
		return nil
	}
}

func (f *failback) writeReports(writer io.Writer) {
	for _, report := range []struct {
		title string
		link  *admin.Link
	}{
		{"Not replicated from here. The other site adopts the missing versions, changed tags and stronger locks, but no conflict:", f.Unreplicated},
		{"Adopted by the other site:", f.Adopted},
		{"Fetched by this site:", f.Backfill},
	} {
		if report.link != nil {
			fmt.Fprintln(writer, report.title)
			writeImportReport(writer, report.link.Import)
			fmt.Fprintln(writer)
		}
	}
	if len(f.Refused) > 0 {
		fmt.Fprintf(writer, "Not applied, and still queued:\n%s\n\n", strings.Join(f.Refused, "\n"))
	}
	fmt.Fprintf(writer, "This site had %d undelivered events. The other site moves the versions that they delete to its trash.\n", f.UndeliveredCount)
}
