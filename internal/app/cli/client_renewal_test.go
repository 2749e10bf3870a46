package cli_test

import (
	"path/filepath"
	"syscall"
	"time"

	"ringstore/internal/cluster/config"
	"ringstore/internal/service/admin"
)

// testClientRenewal uses a client that outlives its first certificate, like that of a console.
func testClientRenewal(s *shell) {
	d := startDeployment(s, "--certificate-lifetime 15s")
	client, err := admin.Open(config.Admin{Cluster: config.Cluster{
		CredentialsPath: filepath.Join(d.directory, "c1/admin.pem"), Controllers: []string{d.getAddress(0), d.getAddress(1), d.getAddress(2)},
	}}, admin.DefaultTimeout)
	d.requireNoError(err)
	defer client.Close()
	_, err = client.FetchMap(d.Context())
	d.requireNoError(err)
	time.Sleep(16 * time.Second)
	for _, host := range []string{"c1", "c2", "c3"} {
		d.stopProcess(d.processes[host+"/controller"], syscall.SIGTERM)
		d.startRole(host, "controller")
		d.waitUntilHealthy()
	}
	_, err = client.GetStatus()
	d.requireNoError(err)
}
