package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/tools/devcluster"
)

// recoverLostQuorum erases three voters of a hot partition while the other two are down, and rebuilds it. What
// clients write and delete after that must stay when the two return.
func (o *operator) recoverLostQuorum() error {
	m, hosts := o.getMap(), o.listHosts()
	placement := m.Rings[ring.Hot].Placement(o.random.IntN(o.PartitionCount))
	var voters []*devcluster.Process
	for _, device := range placement.Current[:ring.Hot.VoterCount()] {
		voters = append(voters, hosts[m.FindDevice(device).Node-1].node)
	}
	primaries := slices.Clone(voters[:len(placement.Primaries())])
	o.random.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	erased, silent := voters[:ring.Hot.QuorumSize()], voters[ring.Hot.QuorumSize():]

	deleted, err := o.planPartitionFixture(placement.Partition, "deleted/")
	if err != nil {
		return err
	}
	created, err := o.planPartitionFixture(placement.Partition, "created/")
	if err != nil {
		return err
	}
	// A conditional write needs two running primaries.
	created.isUnconditional = slices.Contains(primaries, silent[0]) && slices.Contains(primaries, silent[1])
	// Restarts raise the ballot counters, as in any cluster that has been upgraded.
	for _, p := range voters {
		if err := o.runSteps(p.Restart, o.waitUntilReady, deleted.deleteObjects, deleted.putObjects); err != nil {
			return err
		}
	}
	return o.runSteps(
		o.waitForCheckpoints, planEach((*devcluster.Process).Kill, voters...),
		planEach((*devcluster.Process).EmptyDataDirectory, erased...), planEach((*devcluster.Process).Start, erased...),
		o.planCommand("removals", "pause"), o.rebuildPartitions, o.planCommand("removals", "resume"),
		deleted.deleteObjects, created.putObjects, o.planSleep(4*o.getCheckpointInterval()),
		planEach((*devcluster.Process).Start, silent...), o.planSleep(8*o.getCheckpointInterval()), created.verifyBytes, deleted.verifyAbsence,
		o.waitUntilReady, o.rebuildIndexes, deleted.verifyAbsence, created.verifyObjects, func() error {
			o.witnesses.addFixture(created)
			return nil
		},
	)
}

// planPartitionFixture returns objects of one hot partition, and does not write them.
func (o *operator) planPartitionFixture(partition ring.PartitionID, prefix string) (*fixture, error) {
	const objectCount = 16
	return o.planFixture(o.gateways, []string{devcluster.HotBucket}, prefix, objectCount, func(placement ring.Placement) bool {
		return placement.Partition == partition
	})
}

// rebuildPartitions orders rebuilds until the running nodes have a quorum wherever they can have one.
func (o *operator) rebuildPartitions() error {
	isNamed := func(status *statusDocument) bool { return status.hasFinding("quorum_lost") }
	if _, err := o.waitForDocument("the status names a lost quorum", isNamed); err != nil {
		return err
	}
	return o.waitUntil("the status names no lost quorum", func() error {
		var status statusDocument
		if err := o.query(&status, "status"); err != nil || !isNamed(&status) {
			return err
		}
		err := o.runSteps(o.planCommand("partition", "rebuild", "--all", "--reason", "chaos", "--yes"), o.planSleep(statusDelay))
		return errors.Join(err, fmt.Errorf("findings=%v", status.Findings))
	})
}

func (o *operator) rebuildIndexes() error {
	daemon := o.cluster.Daemons()[0].Command
	configPath := daemon[slices.Index(daemon, "--config")+1]
	for _, bucket := range defaultBuckets {
		if err := o.executeBinary(nil, "", "daemon", "rebuild-index", bucket, "--config", configPath); err != nil {
			return err
		}
	}
	return nil
}

// verifyAbsence requires that a GET finds none of the objects.
func (f *fixture) verifyAbsence() error {
	return f.sendRequests(func(ctx context.Context, client *s3.Client, o fixtureObject) error {
		body, err := o.readBody(ctx, client)
		if body != nil {
			f.run.addViolation("revived-object", fmt.Sprintf("GET of bucket=%s key=%s finds a deleted object", o.bucket, o.name))
		}
		return err
	})
}
