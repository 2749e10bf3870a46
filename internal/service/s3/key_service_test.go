package s3

import (
	"fmt"
	"net/http/httptest"
	"path"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"ringstore/internal/base/telemetry"
	"ringstore/internal/cluster/vault"
	"ringstore/internal/cluster/vault/vaulttest"
	"ringstore/internal/service/s3/admission"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
)

const kmsHeader = "x-amz-server-side-encryption: aws:kms"

func TestKeyService(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{NodeCount: 5, PartitionCount: 16, AreDaemonsStopped: true})
	for name, run := range map[string]func(*fixture, *vaulttest.Server){
		"recreated-key": testRecreatedServiceKey, "deleted-during-body": testServiceKeyDeletedDuringBody,
		"recreated-during-upload": testServiceKeyRecreatedDuringUpload, "waiting-requests": testWaitForKeyServiceHoldsNoSlots,
	} {
		t.Run(name, func(t *testing.T) {
			f, server := &fixture{T: t, cluster: cluster, bucket: path.Base(t.Name())}, vaulttest.Start(t)
			f.startServerWithVault(server)
			f = f.withNewTenant("owner")
			f.send("PUT", "", "").expect("200")
			f.send("PUT", "/key", "original", kmsHeader).expect("200")
			run(f, server)
		})
	}
}

// startServerWithVault starts a gateway that has cached no key.
func (f *fixture) startServerWithVault(server *vaulttest.Server) {
	f.dependencies = connectGateway(f.T, f.cluster)
	f.dependencies.Objects.SetKeyService(testutil.MustSucceed(vault.NewTransit(server.Settings)))
	f.startServer(ServerOptions{})
}

func testRecreatedServiceKey(f *fixture, server *vaulttest.Server) {
	f.send("PUT", "/plain", "content").expect("200")
	for _, request := range [][]string{
		{"POST", "/new?uploads", ""},
		{"PUT", "/new", "", copySourceHeader + ": " + f.bucket + "/plain"},
		{"PUT", "/new", strings.Repeat("x", 2<<20)},
		{"PUT", "/new", "content"},
	} {
		server.Generation.Add(1)
		headers := append([]string{kmsHeader}, request[3:]...)
		f.send(request[0], request[1], request[2], headers...).expect("503 SlowDown")
		f.send(request[0], request[1], request[2], headers...).expect("200")
	}
	f.startServerWithVault(server)
	f.send("GET", "/new", "").expect("200", "content")
}

func testServiceKeyDeletedDuringBody(f *fixture, server *vaulttest.Server) {
	upload := f.sendHeaders("PUT", "/new", "Content-Length: 7", "expect: 100-continue", kmsHeader)
	upload.readReply().expect("100")
	server.Generation.Store(0)
	upload.write("content")
	upload.readReply().expect("400 KMS.NotFoundException")
	f.send("GET", "/new", "").expect("404 NoSuchKey")
}

func testServiceKeyRecreatedDuringUpload(f *fixture, server *vaulttest.Server) {
	target, partList := f.prepareCompletion(kmsHeader)
	server.Generation.Add(1)
	for range 2 {
		f.send("PUT", target+"&partNumber=2", "content").expect("400 KMS.InvalidStateException")
	}
	f.send("POST", target, partList).expect("400 KMS.InvalidStateException")
	f.send("DELETE", target, "").expect("204")
}

func testWaitForKeyServiceHoldsNoSlots(f *fixture, server *vaulttest.Server) {
	defer telemetry.RegisterSource(f.handler.admission.CollectMetrics)()
	received, release := server.HoldReplies(f.T)
	// This size needs more slots than a tenant has for itself.
	body := strings.Repeat("x", admission.MaxSlotBytes)
	exchange := f.sendHeaders("PUT", "/key", fmt.Sprint("Content-Length: ", len(body)), kmsHeader)
	exchange.write(body)
	<-received
	metrics := httptest.NewRecorder()
	promhttp.Handler().ServeHTTP(metrics, httptest.NewRequest("GET", "/metrics", nil))
	if expected := `s3_admission_utilization_ratio{resource="slots"} 0` + "\n"; !strings.Contains(metrics.Body.String(), expected) {
		f.Errorf("while a request waits for the key service, the metrics lack %q", expected)
	}
	release()
	exchange.readReply().expect("200")
}
