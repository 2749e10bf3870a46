package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/admin"
	"ringstore/internal/tools/scenario/history"
	"ringstore/internal/transport/rpc"
)

const victimTenant = "studio"

// MisroutedPurge directs invalid names, misrouted requests and mistaken orders at live objects.
var MisroutedPurge = &Scenario{
	Name: "misrouted-purge", Summary: "Send invalid names, misrouted purges and mistaken purge orders", DefaultNodeCount: FullNodeCount,
	injectFaults: func(r *run) error {
		p := &misroutedPurge{run: r, host: r.shuffleHosts()[0]}
		return r.runSteps(p.sendMisroutedRequests, p.purgeRecreatedName, p.makeMistakes)
	},
}

type misroutedPurge struct {
	*run
	// host receives the misrouted requests.
	host   host
	tenant catalog.TenantID
	target *fixture
}

func (p *misroutedPurge) sendMisroutedRequests() error {
	live, err := p.writeFixture(p.gateways, defaultBuckets, "live/", misledObjectCount, p.host.id)
	if err != nil {
		return err
	}
	if err := p.sendInvalidNames(live.objects[0]); err != nil {
		return err
	}
	err = p.runAsDaemon(p.host, func(d misledDaemon) error {
		return errors.Join(d.sendWrongAddresses(live), d.sendWrongIdentities(live), d.requestPurge(live))
	})
	p.logEvent("sent %s requests with the wrong partition, device, bucket ID, cluster ID and role, and a purge of live buckets",
		p.host.node.Name)
	return errors.Join(err, live.verifyObjects())
}

// createBuckets creates one bucket for each policy.
func (p *misroutedPurge) createBuckets(gateways history.Gateways, prefix string) (names []string, err error) {
	for _, policy := range []ring.Policy{ring.Hot, ring.Cold} {
		name := prefix + "-" + policy.String()
		names, err = append(names, name), errors.Join(err, gateways.CreateBucket(p.ctx, name, policy.String()))
	}
	return names, err
}

func (p *misroutedPurge) fillReusedBuckets() (*fixture, error) {
	names, err := p.createBuckets(p.gateways, "reused")
	if err != nil {
		return nil, err
	}
	return p.writeFixture(p.gateways, names, "reused/", misledObjectCount, p.host.id)
}

func (p *misroutedPurge) purgeRecreatedName() error {
	deleted, err := p.fillReusedBuckets()
	if err != nil {
		return err
	}
	return p.runAsDaemon(p.host, func(d misledDaemon) error {
		stalePlan, err := d.planPurge(deleted)
		if err := errors.Join(err, deleted.deleteObjects(), deleted.changeBuckets(deleteBucket)); err != nil {
			return err
		}
		recreated, err := p.fillReusedBuckets()
		if err != nil {
			return err
		}
		for _, selector := range []controlapi.PurgeSelector{{}, {Bucket: unknownBucket}, {Bucket: deleted.objects[0].key.Bucket()}} {
			orderErr := p.applyChange(controlapi.AdminChange{OrderPurge: &selector})
			err = errors.Join(err, p.expectRefusal(fmt.Sprintf("a purge order with selector=%+v", selector), orderErr,
				rpc.CodeInvalid, rpc.CodeNotFound, rpc.CodeConflict))
		}
		err = errors.Join(err, p.expectRefusal("a purge planned for deleted buckets", d.requestRemoval(d, stalePlan), rpc.CodeConflict),
			d.requestPurge(recreated))
		p.logEvent("deleted and recreated %v, and sent purges for the old and the new bucket IDs", recreated.buckets)
		return errors.Join(err, recreated.verifyObjects())
	})
}

func deleteBucket(ctx context.Context, client *s3.Client, bucket *string) error {
	if _, err := client.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: bucket}); history.GetErrorCode(err) != "NoSuchBucket" {
		return err
	}
	return nil
}

// getBreakerLimit is the default limit of a tenant at the full count.
func (p *misroutedPurge) getBreakerLimit() int {
	return int(catalog.DefaultSettings().TenantBreakerMinimum) * p.getObjectCount() / fullObjectCount
}

// makeMistakes treats one policy at a time, because the first would otherwise use up the breaker's limit.
func (p *misroutedPurge) makeMistakes() error {
	key, err := p.cluster.Admin.CreateTenant(victimTenant)
	p.tenant = key.Tenant
	if err != nil {
		return err
	}
	description := p.cluster.Describe()
	gateways := history.NewGateways(description.Endpoints, description.Region, key.ID, key.Secret)
	names, err := p.createBuckets(gateways, "footage")
	if err := errors.Join(err,
		p.changeSettings("purge-grace=0s", "lifecycle-day=100ms", fmt.Sprint("tenant-breaker-minimum=", p.getBreakerLimit()))); err != nil {
		return err
	}
	for _, name := range names {
		if p.target, err = p.writeFixture(gateways, []string{name}, "master/", p.getObjectCount()/len(names), 0); err != nil {
			return err
		}
		p.addCount("objects", len(p.target.objects))
		p.logEvent("%s has %d objects, and its tenant's breaker permits %d removals per hour", name, len(p.target.objects), p.getBreakerLimit())
		if err := p.runSteps(p.orderMistakenPurge, p.addMistakenRule); err != nil {
			return err
		}
	}
	return nil
}

func (p *misroutedPurge) orderMistakenPurge() error {
	selector := &controlapi.PurgeSelector{Bucket: p.target.objects[0].key.Bucket()}
	p.logEvent("an administrator orders it purged by mistake")
	return p.undoMistake("purge",
		func() error { return p.applyChange(controlapi.AdminChange{OrderPurge: selector}) },
		func() error { return p.applyChange(controlapi.AdminChange{CancelPurge: selector}) })
}

func (p *misroutedPurge) addMistakenRule() error {
	p.logEvent("the tenant adds a lifecycle rule that expires every object")
	deleteRules := func(ctx context.Context, client *s3.Client, bucket *string) error {
		_, err := client.DeleteBucketLifecycle(ctx, &s3.DeleteBucketLifecycleInput{Bucket: bucket})
		return err
	}
	return p.undoMistake("expiry", p.target.addExpiryRules, func() error { return p.target.changeBuckets(deleteRules) })
}

func (p *misroutedPurge) undoMistake(name string, begin, cancel func() error) error {
	// The outstanding permits lapse while the breaker stays open, so the cancellation stops nothing.
	waitForBreaker := func() error {
		return p.waitForStatus("the breaker trips", controlapi.PermitDuration, func(status *controlapi.Status) bool {
			return slices.Contains(status.TrippedTenants, p.tenant)
		})
	}
	return p.runSteps(begin, waitForBreaker, cancel, func() error { return p.checkTrash(name) }, p.restoreTrash, p.target.verifyObjects)
}

func ignoreProgress(int, int) {}

func (p *misroutedPurge) checkTrash(name string) error {
	var times []time.Time
	for _, bucket := range p.target.buckets {
		listing, err := p.cluster.Admin.ListTrash(p.ctx, admin.TrashSelector{Bucket: bucket}, len(p.target.objects), ignoreProgress)
		if err != nil {
			return err
		}
		for _, version := range listing.Versions {
			times = append(times, version.TrashedAt)
		}
	}
	if len(times) == 0 {
		return fmt.Errorf("the %s has tripped the breaker, but removed no object", name)
	}
	slices.SortFunc(times, time.Time.Compare)
	peakRate := 0
	for start := range times {
		end, _ := slices.BinarySearchFunc(times, times[start].Add(time.Second), time.Time.Compare)
		peakRate = max(peakRate, end-start)
	}
	p.addCount(name+"_trashed_objects", len(times))
	p.logEvent("the breaker stopped the %s after %d objects, up to %d of them in one second", name, len(times), peakRate)
	if len(times) > p.getBreakerLimit() {
		p.addViolation("breaker-exceeded", fmt.Sprintf("the %s removed object_count=%d, above limit=%d", name, len(times), p.getBreakerLimit()))
	}
	return nil
}

func (p *misroutedPurge) restoreTrash() error {
	for _, bucket := range p.target.buckets {
		result, err := p.cluster.Admin.RestoreTrash(p.ctx, admin.TrashSelector{Bucket: bucket}, false, ignoreProgress)
		if err != nil {
			return err
		}
		p.addCount("restored_objects", result.RestoredCount)
		p.logEvent("restored %d objects of %s", result.RestoredCount, bucket)
		if result.FailedKeyCount > 0 {
			return fmt.Errorf("restore bucket=%s: failed_keys=%d: %s", bucket, result.FailedKeyCount, result.Errors[0])
		}
	}
	return p.cluster.Admin.ResetBreaker(p.ctx, victimTenant, 0)
}
