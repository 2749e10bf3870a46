package s3

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/s3/admission"
	"ringstore/internal/testing/testutil"
)

func testDeniedQueryCallsTakeNoTokens(f *fixture) {
	session, reader := f.withCredentials(f.assumeRole()), f.withNewKey(catalog.AccessKey{IsReadOnly: true})
	expired, expiresAt := f.withExpiringKey("")
	f.administer(controlapi.AdminChange{SetQuota: &controlapi.QuotaChange{Tenant: f.key.Tenant, Quota: catalog.Quota{MaxRequestsPerSecond: 1}}})
	time.Sleep(time.Until(expiresAt))
	var tasks sync.WaitGroup
	for range 10 {
		tasks.Go(func() { expired.callService("sts", "GetCallerIdentity").expect("403 InvalidAccessKeyId") })
		tasks.Go(func() { session.callService("sts", "GetSessionToken").expect(denied) })
		tasks.Go(func() { reader.callService("sts", "AssumeRole", "RoleArn=other").expect(denied) })
		tasks.Go(func() { reader.callService("iam", "ListAccessKeys").expect(denied) })
	}
	tasks.Wait()
}

func testSilentProvider(f *fixture) {
	provider := httptest.NewServer(http.NotFoundHandler())
	defer provider.Close()
	createRole := func(owner *fixture, path string) catalog.AccessKey {
		identity := catalog.WebIdentity{Issuer: provider.URL + path, Audience: "ringstore", Subject: "*"}
		return owner.withNewKey(catalog.AccessKey{WebIdentity: &identity}).key
	}
	silent, other := createRole(f, "/silent"), createRole(f.withNewTenant("stranger"), "/empty")
	testutil.RequireNoError(f, f.dependencies.Catalog.Sync())
	f.dependencies.Limits = admission.Limits{MaxRequests: 16}
	f.startServer(ServerOptions{})
	assumeRole := func(role catalog.AccessKey) *reply {
		return f.withKey(catalog.AccessKey{}).callService("sts", "AssumeRoleWithWebIdentity", "RoleArn="+formatRoleARN(&role), "WebIdentityToken=x")
	}

	// The calls for a tenant's roles have a share of their own.
	checkWithFullShare := func(account catalog.TenantID, expected string) {
		var permits [16]admission.Permit
		admittedCount := 0
		for f.handler.admission.Admit(&permits[admittedCount], account, nil, time.Now()) {
			admittedCount++
		}
		assumeRole(silent).expect(expected)
		assumeRole(other).expect("400 IDPCommunicationError")
		for index := range admittedCount {
			permits[index].Release()
		}
	}
	checkWithFullShare(admission.MakeWebIdentityID(f.key.Tenant), "503 SlowDown")
	checkWithFullShare(admission.MakeUnsignedID(f.key.Tenant), "400 IDPCommunicationError")

	// The other calls that wait for the provider are only counted.
	waiterCount := new(atomic.Int64)
	waiterCount.Store(maxVerificationCount)
	f.handler.providers.verificationCounts.Store(tenantIssuer{f.key.Tenant, silent.WebIdentity.Issuer}, waiterCount)
	assumeRole(silent).expect("503 SlowDown", "identity provider")
	waiterCount.Add(-1)
	assumeRole(silent).expect("400 IDPCommunicationError")
	checkEqual(f, "waiter count", waiterCount.Load(), maxVerificationCount-1)
}

func testUnauthenticatedSessionIsNotLogged(f *fixture) {
	checkLine := f.startServerWithAccessLog()
	client := f.withCredentials(f.assumeRole())
	checkLine(client.send("GET", "", "").expect("200"), `/render"`)
	client.key.Secret = "wrong"
	line := checkLine(client.send("GET", "", "").expect("403 SignatureDoesNotMatch"), f.key.ID)
	if strings.Contains(line, `/render"`) {
		f.Errorf("line=%q names the session of a wrong signature", line)
	}
}
