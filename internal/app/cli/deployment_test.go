package cli_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
	"ringstore/internal/transport/pki"
	"ringstore/internal/transport/rpc"
)

// deployment is a cluster that was set up as in docs/deployment.md. Each host is a directory.
type deployment struct {
	*shell
	basePort  int
	processes map[string]*exec.Cmd
}

const (
	firstNodeOffset = 3
	gatewayOffset   = 12
)

func (d *deployment) getAddress(offset int) string {
	return fmt.Sprintf("127.0.0.1:%d", d.basePort+offset)
}

func (d *deployment) startRole(host, role string, flags ...string) {
	d.processes[host+"/"+role] = d.startProcess(append([]string{role, "--config", host + "/" + role + ".toml"}, flags...)...)
}

// createToken writes the file "token".
func (d *deployment) createToken(arguments string) {
	output, _ := d.runLine("token create "+arguments, 0)
	d.requireNoError(os.WriteFile(filepath.Join(d.directory, "token"), []byte(output), 0o600))
}

func (d *deployment) formatNodeJoin(index int) string {
	return fmt.Sprintf("join node --token-file token --name n%d --zone zone%[1]d --device n%[1]d/a,b=n%[1]d/b:50 "+
		"--index-directory b=n%[1]d/index --state-directory n%[1]d/state --gateway=false -o n%[1]d --rpc-address %s",
		index, d.getAddress(firstNodeOffset+index))
}

func startDeployment(s *shell, controllerFlags string) *deployment {
	basePort, err := devcluster.FindFreePorts(s.Context(), 2)
	s.requireNoError(err)
	d := &deployment{s, basePort, map[string]*exec.Cmd{}}
	create := fmt.Sprintf("cluster create --controllers %s,%s,%s -o c1 --data-directory c1/data %s", d.getAddress(0),
		d.getAddress(1), d.getAddress(2), controllerFlags)
	d.requireJSON(create, "admin_config=c1/admin.toml files.#=2")
	d.requireFailure(create, 1, "already holds the certificate authority")
	d.environment = []string{"RINGSTORE_CONFIG=c1/admin.toml", "RINGSTORE_MAX_THREADS=2"}
	d.requireFailure("status --timeout 100ms", 1, "no controller leader answered")
	d.requireFailure("controller --config c1/controller.toml --data-directory absent", 1, "empty")
	d.startRole("c1", "controller")
	d.createToken("controller --uses 2")
	for id := 2; id <= 3; id++ {
		d.requireOutput(fmt.Sprintf("join controller %d --token-file token -o c%[1]d --data-directory c%[1]d/data %s", id, controllerFlags),
			"Joined")
		d.startRole(fmt.Sprint("c", id), "controller")
	}
	d.requireFailure("join controller 3 --token-file token -o c4 --data-directory c4/data", 1, "max_uses=2")
	d.requireJSON("status", "health=attention findings.0.code=not_initialized")
	d.requireFailure("cluster init", 1, "node_count=0")

	d.createToken("node --uses 5")
	var joins []*exec.Cmd
	for index := range 5 {
		joins = append(joins, d.startProcess(strings.Fields(d.formatNodeJoin(index))...))
	}
	for index, join := range joins {
		d.requireNoError(join.Wait())
		d.startRole(fmt.Sprint("n", index), "node")
		d.startRole(fmt.Sprint("n", index), "daemon")
	}
	d.requireFailure(d.formatNodeJoin(5), 1, "max_uses=5")
	d.requireJSON("cluster init --partitions 16 --wait-for-nodes 5", "applied=true")
	d.requireFailure("cluster init", 1, "initialized")
	d.requireFailure(d.formatNodeJoin(5)+" --index-directory c=index", 2, `no --device has the name "c"`)
	d.createToken("gateway")
	d.requireOutput("join gateway --token-file token -o g --s3-address "+d.getAddress(gatewayOffset), "g/gateway.toml")
	d.requireOutput("join gateway --token-file token -o g --s3-address "+d.getAddress(gatewayOffset), "g/gateway.toml")
	d.requireFailure("join gateway --token-file token -o g2", 1, "max_uses=1")
	d.startRole("g", "gateway")
	d.waitUntilHealthy()
	d.requireJSON("device start n0 b", "devices.0.result=running")
	_, err = os.Stat(filepath.Join(d.directory, "n0", "index", "index"))
	d.requireNoError(err)
	return d
}

// createBucket creates the tenant "studio" and the bucket "footage" with one object.
func (d *deployment) createBucket() *s3.Client {
	key := d.runJSON("tenant create studio", 0)
	client := devclustertest.NewS3Client(d.getAddress(gatewayOffset), key.getText("access_key"), key.getText("secret_key"))
	_, err := client.CreateBucket(d.Context(), &s3.CreateBucketInput{Bucket: aws.String("footage")})
	d.requireNoError(err)
	d.requireNoError(d.putObject(client, "footage"))
	return client
}

// checkOnlyAdministratorAdministers calls the controllers directly, because the command line refuses other roles itself.
func (d *deployment) checkOnlyAdministratorAdministers() {
	for _, path := range []string{"n0/daemon.pem", "n0/node.pem", "g/gateway.pem"} {
		endpoint := rpc.NewEndpoint(d.loadCredentials(path), func(peer rpc.Peer) (string, bool) { return d.getAddress(int(peer.ID) - 1), true })
		d.Cleanup(endpoint.Close)
		client := controlapi.NewClient(sched.System{}, endpoint, devcluster.ControllerCount)
		_, changeErr := client.Administer(controlapi.AdminChange{ResumeRemovals: true})
		_, tokenErr := client.CreateToken(controlapi.TokenSpec{Role: "admin", MaxUseCount: 1, Lifetime: time.Hour})
		_, backupErr := client.Backup()
		for _, err := range []error{changeErr, tokenErr, backupErr} {
			if rpc.GetCode(err) != rpc.CodeForbidden {
				d.Errorf("credentials=%q: error=%v, expected a refusal", path, err)
			}
		}
	}
}

func testDeployment(s *shell) {
	d := startDeployment(s, "")
	d.requireJSON("node list", "nodes.#=5 nodes.4.devices.0.name=disk0 nodes.4.devices.1.weight=50")
	d.requireFailure("status --config n0/daemon.toml", 1, "expected role=admin")
	d.checkOnlyAdministratorAdministers()
	d.requireOutput("credentials gateway", "gateway/gateway.toml")

	// The tenant, the bucket and the revocation are newer than the backup, so only the nodes know them.
	d.requireOutput("controller backup state.backup", "state.backup")
	client := d.createBucket()
	d.createToken("admin")
	identity := d.runJSON("join admin --token-file token -o laptop", 0).getText("identity")
	d.requireJSON("credentials revoke "+identity, "applied=true")
	d.requireFailure("controller restore state.backup --yes", 1, "requires empty controllers")
	hosts := []string{"c1", "c2", "c3"}
	for _, host := range hosts {
		d.stopProcess(d.processes[host+"/controller"], syscall.SIGTERM)
	}
	for _, host := range hosts {
		d.startRole(host, "controller", "--data-directory", host+"/restored", "--allow-empty")
	}
	d.requireJSON("controller restore state.backup --dry-run", "applied=false")
	d.requireJSON("controller restore state.backup --yes", "applied=true")
	d.requireJSON("status", "removals_paused=true")
	d.requireFailure("tenant list --config laptop/admin.toml", 1, "revoked")
	d.requireJSON("bucket list", "buckets.0.name=footage buckets.0.tenant=studio")
	d.requireNoError(d.checkObject(client, "footage"))
}

func testMembership(s *shell) {
	d := startDeployment(s, "")
	client := d.createBucket()

	d.createToken("node --lifetime 2h")
	d.requireFailure(d.formatNodeJoin(0), 1, `node="n0" already exists`)
	d.requireFailure("join admin --token-file token -o laptop", 1, "the token is for role=node")
	for range 2 {
		d.requireJSON(d.formatNodeJoin(5), "id=6 address="+d.getAddress(firstNodeOffset+5))
	}
	d.startRole("n5", "node")
	d.startRole("n5", "daemon")
	d.requireJSON("ring progress --wait", "done=true")

	d.requireJSON("settings set revoke-after=0s", "applied=true")
	d.requireJSON("node remove n5", "applied=true")
	d.requireJSON("node progress n5 --wait", "safe_to_switch_off=true")
	// The node is down because the controllers refuse its heartbeats on an open connection.
	d.waitUntil("n5 is revoked and down", func() bool {
		nodes := d.runJSON("node list", 0)
		return nodes.getText("nodes.5.revoked") == "true" && nodes.getText("nodes.5.down") == "true"
	})
	d.stopProcess(d.processes["n5/node"], syscall.SIGTERM)
	d.requireFailure("node --config n5/node.toml", 1, "revoked")
	d.requireFailure("daemon --config n5/daemon.toml", 1, "revoked")
	d.requireFailure(d.formatNodeJoin(5), 1, "already joined with this token")

	// A host that has lost its files obtains the identity of its node again.
	d.stopProcess(d.processes["n0/node"], syscall.SIGTERM)
	d.requireNoError(os.Remove(filepath.Join(d.directory, "n0/node.pem")))
	d.createToken("node --existing n0")
	d.requireFailure(d.formatNodeJoin(1), 1, `the token is for node="n0"`)
	d.requireJSON(d.formatNodeJoin(0), "name=n0")
	d.checkRepeatedJoinPermitsNoFormat()
	d.startRole("n0", "node")

	created := d.runJSON("token create admin --uses 2", 0)
	d.environment = append(d.environment, "RINGSTORE_JOIN_TOKEN="+created.getText("token"))
	d.requireOutput("join admin -o laptop", "laptop/admin.toml")
	d.requireOutput("token list", created.getText("id"))
	d.requireJSON("token revoke --config laptop/admin.toml "+created.getText("id"), "applied=true")
	d.requireFailure("join admin -o desktop", 1, "was revoked")
	// The repetition of a completed join needs no token on the controller, and obtains no credentials.
	readCredentials := func() string {
		content, err := os.ReadFile(filepath.Join(d.directory, "laptop/admin.pem"))
		d.requireNoError(err)
		return string(content)
	}
	credentials := readCredentials()
	d.requireOutput("join admin -o laptop", "laptop/admin.toml")
	if readCredentials() != credentials {
		d.Fatal("the join with a revoked token replaced laptop/admin.pem")
	}
	d.requireFailure("join gateway -o laptop", 1, "was revoked")
	d.waitUntilHealthy()
	d.requireNoError(d.checkObject(client, "footage"))
	d.checkIdentityRevocation(client)
}

// checkRepeatedJoinPermitsNoFormat joins the stopped node n0 without its configuration, while one of its disks is not mounted.
func (d *deployment) checkRepeatedJoinPermitsNoFormat() {
	mountPoint := filepath.Join(d.directory, "n0/a")
	d.requireNoError(os.Remove(filepath.Join(d.directory, "n0/node.toml")))
	d.requireNoError(os.Rename(mountPoint, mountPoint+".unmounted"))
	d.createToken("node --existing n0")
	d.requireJSON(d.formatNodeJoin(0), "name=n0")
	// Remove fails if the directory has the file allow-empty.
	d.requireNoError(os.Remove(mountPoint))
	d.requireNoError(os.Rename(mountPoint+".unmounted", mountPoint))
}

// checkIdentityRevocation revokes the administrator "laptop" and the gateway that client uses.
func (d *deployment) checkIdentityRevocation(client *s3.Client) {
	formatRevocation := func(path string) string { return "credentials revoke " + d.loadCredentials(path).Peer().String() }
	d.requireFailure(formatRevocation("c1/admin.pem"), 1, "own")
	d.requireFailure(formatRevocation("n1/node.pem"), 2, "gateway-ID, admin-ID or observer-ID")
	d.requireFailure(fmt.Sprint("credentials revoke gateway-", d.loadCredentials("g/gateway.pem").Peer().ID+1), 2, "mistyped")
	d.requireJSON(formatRevocation("laptop/admin.pem")+" --dry-run", "applied=false")
	d.requireJSON("tenant list --config laptop/admin.toml", "tenants.#=1")
	d.requireJSON(formatRevocation("laptop/admin.pem"), "applied=true")
	d.requireNoError(d.checkObject(client, "footage"))
	d.requireJSON(formatRevocation("g/gateway.pem"), "applied=true")
	d.requireFailure("tenant list --config laptop/admin.toml", 1, "revoked")
	if d.checkObject(client, "footage") == nil {
		d.Error("a revoked gateway has read an object")
	}
}

func (d *deployment) loadCredentials(path string) *pki.Credentials {
	credentials, err := pki.LoadCredentials(filepath.Join(d.directory, path))
	d.requireNoError(err)
	return credentials
}

func (d *deployment) getExpiry(path string) time.Time { return d.loadCredentials(path).ExpiresAt() }

func testRenewal(s *shell) {
	d := startDeployment(s, "--certificate-lifetime 15s")
	client := d.createBucket()
	// The gateway has joined last, so every first certificate has expired by then.
	firstExpiry := d.getExpiry("g/gateway.pem")
	d.waitUntil("the first certificates have expired", func() bool {
		d.runJSON("status", 0)
		time.Sleep(time.Second)
		return time.Since(firstExpiry) > time.Second
	})
	for _, path := range []string{"c1/admin.pem", "c1/controller.pem", "c3/controller.pem", "n1/node.pem", "n1/daemon.pem", "g/gateway.pem"} {
		if remaining := time.Until(d.getExpiry(path)); remaining <= 0 || remaining > 15*time.Second {
			d.Errorf("path=%q has remaining_lifetime=%v, expected up to 15s", path, remaining)
		}
	}
	// These make new connections to processes that have never restarted.
	d.requireJSON("verify", "lost_objects=0")
	d.stopProcess(d.processes["c1/controller"], syscall.SIGTERM)
	d.startRole("c1", "controller")
	d.waitUntilHealthy()
	d.requireNoError(d.checkObject(client, "footage"))
}
