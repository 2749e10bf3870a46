package cli_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// restoreWithoutNodeCatalogs loses the state of the controllers and the catalogs of the nodes. The gateway keeps running.
func (d *deployment) restoreWithoutNodeCatalogs(backupPath string) {
	for index := range 5 {
		host := fmt.Sprint("n", index)
		d.stopProcess(d.processes[host+"/daemon"], syscall.SIGTERM)
		d.stopProcess(d.processes[host+"/node"], syscall.SIGTERM)
		d.requireNoError(os.Remove(filepath.Join(d.directory, host, "state", "catalog.log")))
	}
	hosts := []string{"c1", "c2", "c3"}
	for _, host := range hosts {
		d.stopProcess(d.processes[host+"/controller"], syscall.SIGTERM)
	}
	for _, host := range hosts {
		d.startRole(host, "controller", "--data-directory", host+"/restored", "--allow-empty")
	}
	d.requireJSON("controller restore --force --yes "+backupPath, "applied=true")
	for index := range 5 {
		d.startRole(fmt.Sprint("n", index), "node")
		d.startRole(fmt.Sprint("n", index), "daemon")
	}
}

func testRecovery(s *shell) {
	d := startDeployment(s, "")
	client, dropped := d.createBucket(), "dropped"
	_, err := client.PutBucketLifecycleConfiguration(d.Context(), &s3.PutBucketLifecycleConfigurationInput{
		Bucket: new("footage"), LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{{
			Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{}, Expiration: &types.LifecycleExpiration{Days: new(int32(9))},
		}}},
	})
	d.requireNoError(err)
	d.requireOutput("controller backup state.backup", "state.backup")
	_, err = client.CreateBucket(d.Context(), &s3.CreateBucketInput{Bucket: &dropped})
	d.requireNoError(err)
	d.requireNoError(d.putObject(client, dropped))

	d.restoreWithoutNodeCatalogs("state.backup")
	d.requireJSON("removals resume", "applied=true unconfirmed_buckets.0.name=footage unconfirmed_buckets.0.suspended.0=lifecycle")
	d.requireOutput("status --json", `"code": "orders_suspended"`)
	d.requireFailure("controller confirm --yes", 2, "either buckets or --all")
	d.requireFailure("controller confirm footage", 2, "--dry-run")
	d.requireOutput("controller confirm footage --dry-run", "lifecycle, trash")
	d.requireJSON("controller confirm footage --yes", "applied=true")
	d.waitUntilHealthy()

	listed := d.runJSON("bucket dropped", 0)
	d.requireJSON("bucket dropped", "buckets.#=1 buckets.0.key=key buckets.0.policy=hot")
	d.requireFailure("bucket recover 1 recovered studio", 1, "no node holds objects")
	d.requireJSON("bucket recover "+listed.getText("buckets.0.id")+" recovered studio", "applied=true")
	d.waitUntil("the recovered bucket is read and listed", func() bool {
		page, err := client.ListObjectsV2(d.Context(), &s3.ListObjectsV2Input{Bucket: new("recovered")})
		return err == nil && len(page.Contents) == 1 && d.checkObject(client, "recovered") == nil
	})
	d.requireJSON("controller confirm --all --yes", "applied=true plan.0.name=recovered")
	d.waitUntilHealthy()
	d.checkNewCredentialsRefuseEarlierCertificate()
}

func (d *deployment) checkNewCredentialsRefuseEarlierCertificate() {
	d.stopProcess(d.processes["n0/daemon"], syscall.SIGTERM)
	d.stopProcess(d.processes["n0/node"], syscall.SIGTERM)
	d.requireJSON("node reweight n0 100 --new-credentials", "applied=true")
	if _, errorOutput := d.runLine("node --config n0/node.toml", 1); !strings.Contains(errorOutput, "nonce") {
		d.Fatalf("stderr=%q, expected the refusal of the earlier certificate", errorOutput)
	}
	d.createToken("node --existing n0")
	d.requireJSON(d.formatNodeJoin(0), "name=n0")
	d.startRole("n0", "node")
	d.startRole("n0", "daemon")
	d.waitUntilHealthy()
}
