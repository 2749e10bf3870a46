package cli_test

import (
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
)

// testAdministration stops the daemons after the first survey, so moves and purges stay in the state that a command gave them.
func testAdministration(s *shell) {
	cluster := devclustertest.Start(s, devcluster.Options{Executable: s.executable, NodeCount: 6, PartitionCount: 32})
	description := cluster.Describe()
	s.environment = []string{"RINGSTORE_CONFIG=" + description.AdminConfigPath}
	s.waitUntilHealthy()
	s.requireJSON("status --check",
		"ring_epoch=1 nodes_up=6 nodes_down=0 moving_partitions=0 degraded_objects=0 refused_removals=0 findings.#=0")
	s.requireOutput("status", "OK: data is safe")
	s.requireJSON("node can-stop node-0", "can_stop=true obstacles.#=0")
	for _, daemon := range cluster.Daemons() {
		s.requireNoError(daemon.Stop())
	}
	checkTenantCommands(s, description.Endpoints[0])
	checkKeyFiles(s, description.Endpoints[0])
	checkRemovalCommands(s, devclustertest.NewS3Client(description.Endpoints[0], description.AccessKey, description.SecretKey))
	checkMembershipCommands(s)
}

func (s *shell) requireS3Error(err error, expectedCode string) {
	s.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedCode) {
		s.Fatalf("error=%v, expected %s", err, expectedCode)
	}
}

func checkTenantCommands(s *shell, endpoint string) {
	connect := func(key document) *s3.Client {
		return devclustertest.NewS3Client(endpoint, key.getText("access_key"), key.getText("secret_key"))
	}
	tenant := s.runJSON("tenant create studio", 0)
	buckets, err := connect(tenant).ListBuckets(s.Context(), nil)
	s.requireNoError(err)
	tenant.requireValues("tenant_id=" + *buckets.Owner.ID)
	s.requireS3Error(s.putObject(connect(tenant), "hot"), "AccessDenied")
	s.requireFailure("tenant create studio", 1, "studio")

	key := s.runJSON("key create dev", 0)
	s.requireNoError(s.putObject(connect(key), "hot"))
	s.requireJSON("tenant list", "tenants.#=2 tenants.0.name=dev tenants.0.keys=2 tenants.0.buckets=1")
	s.requireJSON("settings set tenant-bucket-limit=1", "applied=true")
	_, limitErr := connect(key).CreateBucket(s.Context(), &s3.CreateBucketInput{Bucket: new("second")})
	s.requireS3Error(limitErr, "TooManyBuckets")
	s.requireJSON("settings set tenant-bucket-limit=100", "applied=true")
	s.requireJSON("key list dev", "keys.#=2 keys.0.secret_key=<nil>")
	s.requireJSON("key revoke --dry-run "+key.getText("access_key"),
		"applied=false plan.secret_key=<nil> plan.access_key="+key.getText("access_key"))
	s.requireNoError(s.putObject(connect(key), "hot"))
	s.requireJSON("key revoke "+key.getText("access_key"), "applied=true")
	s.requireS3Error(s.putObject(connect(key), "hot"), "InvalidAccessKeyId")
	s.requireJSON("key revoke "+key.getText("access_key"), "applied=true")
	s.requireFailure("key create nobody", 1, `tenant="nobody" does not exist`)
	s.requireFailure("key revoke ABSENT", 1, "ABSENT")

	reader := connect(s.runJSON("key create dev --read-only --bucket hot", 0))
	s.requireNoError(s.checkObject(reader, "hot"))
	s.requireS3Error(s.putObject(reader, "hot"), "AccessDenied")
	s.requireOutput("key list", "read-only  hot")
	s.requireOutput("key list studio", "root")
	appender := connect(s.runJSON("key create dev --append-only --bucket hot", 0))
	s.requireS3Error(s.putObject(appender, "hot"), "AccessDenied")
	s.requireS3Error(s.checkObject(connect(s.runJSON("key create dev --bucket hot --prefix other/", 0)), "hot"), "AccessDenied")
	s.requireFailure("key create dev --root --read-only", 1, "root key")
	s.requireFailure("key create dev --bucket=", 1, `bucket="" does not exist`)
	s.requireFailure("key create studio --bucket hot", 1, "bucket")

	s.requireJSON("quota set --tenant studio --max-size 2KiB", "quotas.#=1 quotas.0.max_bytes=2048 quotas.0.max_objects=0")
	s.requireJSON("quota set --tenant studio --max-objects 5", "quotas.0.max_bytes=2048 quotas.0.max_objects=5")
	s.requireJSON("quota set --bucket hot --max-size 1TB", "quotas.#=2 quotas.1.bucket=hot")
	s.requireJSON("quota set --bucket hot --max-size 0", "quotas.#=1")
	s.requireFailure("quota set --bucket hot --max-size large", 2, `--max-size="large"`)
	s.requireFailure("quota set --bucket hot --max-objects -1", 1, "-1")
	s.requireJSON("quota set --tenant studio --max-request-rate 500 --max-bandwidth 2MB/s",
		"quotas.0.max_objects=5 quotas.0.max_requests_per_second=500 quotas.0.max_bytes_per_second=2e+06")
	s.requireFailure("quota set --bucket hot --max-request-rate -1", 1, "max_requests_per_second=-1")
	s.requireFailure("quota set --bucket hot --max-bandwidth 100", 1, "max_bytes_per_second=100")
	s.requireFailure("quota set --bucket hot --max-bandwidth 100Mb", 2, `--max-bandwidth="100Mb"`)
}

func checkRemovalCommands(s *shell, client *s3.Client) {
	s.requireJSON("removals pause", "applied=true")
	s.runJSON("status --check", 1).requireValues("health=attention")
	s.requireOutput("status --json", `"code": "removals_paused"`)
	s.requireOutput("removals resume", "running")
	s.requireJSON("breaker reset dev --allow 10", "removals_paused=false cluster_breaker_tripped=false tripped_tenants.#=0")

	s.requireFailure("settings set purge-grace=1s colour=red", 1, `unknown setting "colour"`)
	s.requireJSON("purge order --tenant dev --dry-run", "applied=false plan.buckets.#=1 plan.grace_period=72h0m0s plan.objects=1")
	s.requireOutput("purge order --bucket hot --dry-run --allow", "NO circuit breaker")
	s.requireJSON("usage", "tenants.#=2 tenants.0.hot.objects=1 total.hot.objects=1 total.cold.objects=0 buckets.0.objects=1 failed_buckets=0")
	s.requireJSON("usage studio", "tenants.#=1 total.hot.bytes=0")
	s.requireFailure("usage absent", 1, `tenant="absent" does not exist`)
	s.requireOutput("removals log", "routine complete")
	s.requireJSON("settings set purge-grace=5h", "applied=true")
	s.requireFailure("purge order --yes", 2, "exactly one")
	s.requireFailure("purge order --yes --bucket= --tenant dev", 2, "exactly one")
	s.requireFailure("purge order --yes --bucket=", 1, "exactly one")
	s.requireFailure("purge order --yes --bucket absent", 1, `bucket="absent" does not exist`)
	s.requireFailure("purge order --bucket hot", 2, "pass --yes")
	s.requireJSON("purge list", "buckets.#=0")
	s.requireJSON("purge order --bucket hot --yes", "applied=true plan.grace_period=5h0m0s")
	s.requireOutput("purge list", "purging from")
	s.requireS3Error(s.checkObject(client, "hot"), "StatusCode: 4")
	s.requireJSON("purge cancel --bucket hot", "applied=true")
	s.requireOutput("purge cancel --bucket hot", "hot has no purge order")
	s.requireNoError(s.checkObject(client, "hot"))

	s.requireFailure("time step 1h", 2, "pass --yes")
	s.requireFailure("time step 0s --yes", 2, "not a positive duration")
	s.requireJSON("time step 1h --yes", "applied=true")
	s.requireJSON("partition show hot/31", "has_quorum=true current.#=5")
	s.requireFailure("partition show hot/32", 1, "does not exist")
	s.requireFailure("partition rebuild hot/1 --yes", 2, "--reason is required")
	s.requireFailure("partition rebuild hot/1 --reason test --yes", 1, "needs no rebuild")
}

func checkMembershipCommands(s *shell) {
	for _, line := range []string{
		"node remove node-1", "node reweight node-1 50", "node add new=127.0.0.1:1", "node replace node-1 new=127.0.0.1:1",
		"device add node-1 disk1=50", "device remove node-1 disk0", "device replace node-1 disk0 disk1", "device reweight node-1 disk0 10",
	} {
		if result := s.runJSON(line+" --dry-run", 0); result.getText("applied") != "false" ||
			result.getText("plan.policies.0.moving_partitions") == "0" {
			s.Fatalf("ringstore %s: result=%v, expected moves that are not applied", line, result.root)
		}
	}
	s.requireJSON("ring progress --wait", "done=true")
	s.requireFailure("node remove absent", 1, "absent")
	s.requireFailure("node remove node-1 node-2", 1, "node")
	s.requireFailure("node add new", 2, "NAME=HOST:PORT")
	s.requireFailure("node reweight node-1 heavy", 2, `weight="heavy"`)
	s.requireFailure("node progress node-1", 1, "not being drained")

	s.requireOutput("node remove node-1", "Keep the node running")
	s.requireJSON("node progress node-1", "done=false safe_to_switch_off=false")
	s.requireOutput("node list", "removed, not drained")
	s.requireFailure("ring abort", 2, "either --all")
	s.requireJSON("ring abort --all", "applied=true")
	// The partitions return in the next epoch, and the preview omits a move that has started.
	s.waitUntil("the aborted moves have ended", func() bool { return s.runJSON("status", 0).getText("moving_partitions") == "0" })
	s.requireOutput("ring preview", "node-1")
	s.requireOutput("status", "ringstore ring resume")
	s.requireJSON("ring resume", "applied=true")
	s.requireJSON("node reweight node-1 100", "applied=true")
	s.requireJSON("device list", "devices.1.node=node-1 devices.1.removed=false")
}
