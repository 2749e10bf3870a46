package s3

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/http"
	"path"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/credentials"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/keyring"
	clustermember "ringstore/internal/cluster/member"
	"ringstore/internal/cluster/ratelimit"
	"ringstore/internal/domain/listing"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/service/s3/sigv4"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
	"ringstore/internal/transport/pki"
	"ringstore/internal/transport/rpc"
)

// TestGateway runs each case with its own tenant, bucket and in-process gateway, in front of one real cluster.
func TestGateway(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{NodeCount: 5, PartitionCount: 16, AreDaemonsStopped: true})
	dependencies := connectGateway(t, cluster)
	for name, run := range map[string]func(*fixture){
		"buckets": testBuckets, "bucket-deletion-race": testBucketDeletionRace, "bucket-documents": testBucketDocuments,
		"sdk-over-https": testSDKOverHTTPS, "ranged-checksum": testRangedChecksum, "presigned": testPresigned, "opaque-keys": testOpaqueKeys,
		"conditions": testConditions, "multipart": testMultipart, "versions": testVersions, "object-lock": testObjectLock,
		"virtual-hosts": testVirtualHosts, "customer-keys": testCustomerKeys, "cluster-keys": testClusterKeys,
		"notification-rules": testNotificationRules, "event-types": testEventTypes, "encryption-change": testEncryptionChangeDuringWrite,
		"logging-configuration": testLoggingConfiguration, "logged-lines": testLoggedLines,
		"self-logging": testLoggingToSourceBucket, "log-permissions": testLogPermissions,
		"encryption-policy": testEncryptionPolicy, "access-log": testAccessLog, "trusted-proxies": testTrustedProxies,
		"unimplemented": testUnimplemented, "corrupt-bodies": testCorruptBodies, "truncated": testTruncatedBodies,
		"oversized":    testOversizedRequests,
		"slow-clients": testSlowClients, "admission": testAdmission,
		"isolation": testTenantIsolation, "key-scopes": testKeyScopes, "revocation": testRevocationDuringUpload, "policy": testPolicy,
		"acls": testACLs, "key-expiry": testKeyExpiry, "suspension": testTenantSuspension,
		"sessions": testSessions, "session-policy": testSessionPolicy, "session-lifetime": testSessionLifetime, "query-calls": testInvalidQueryCalls,
		"unknown-address": testUnknownAddress, "denied-rate": testDeniedRequestsTakeNoTokens, "log-target-scope": testLogTargetScope,
		"repeated-encryption": testRepeatedEncryptionHeader, "logged-part-copy": testLoggedPartCopy, "stale-logging": testLoggingAtStaleGateway,
		"upload-details": testUploadDetails, "logging-cycle": testLinkedBucketsThatLogToEachOther,
		"logged-secrets": testLogHoldsNoSecret, "conditional-absence": testConditionalWriteHidesAbsence,
		"denying-log-target": testDenyingLogTarget, "computed-session": testComputedSession, "stopped-clocks": testDenialAfterStoppedClocks,
		"denied-query-rate": testDeniedQueryCallsTakeNoTokens, "silent-provider": testSilentProvider,
		"unauthenticated-session": testUnauthenticatedSessionIsNotLogged, "replication-actions": testReplicationActions,
		"revoked-download": testRevocationDuringDownload, "denied-usage": testTenantUsageOmitsDeniedBuckets,
		"key-labels": testKeyLabelsAreValidXML, "session-denials": testSessionDenialMustApply, "provider-keys": testUnavailableSigningKeys,
		"web-identity": testWebIdentity, "tenant-keys": testTenantKeys,
		"query-encodings": testQueryEncodings, "copy-sources": testCopySources, "part-lists": testPartListForms,
		"condition-precedence": testConditionPrecedence,
		"stored-headers":       testStoredHeaders, "presigned-checksum": testPresignedChecksum,
		"malformed-documents": testMalformedDocuments, "undeclared-chunks": testUndeclaredChunks, "stored-cors": testStoredCORS,
		"lock-conditions": testLockConditions, "no-overwrite": testNoOverwritePolicy, "copied-tags": testCopiedTags,
		"lock-headers": testLockHeadersNeedPermission, "unsigned-content-type": testUnsignedContentType,
		"revoked-configuration": testRevocationDuringConfiguration, "revoked-deletion": testRevocationDuringBucketDeletion,
		"root-key": testOnlyRootKeyIsExempt, "bucket-keys": testBucketKeys, "append-only": testAppendOnlyKey, "prefix-keys": testPrefixKey,
		"absent-principals": testAbsentPrincipals, "stored-policies": testUnvalidatedPolicies,
		"ignored-fields": testIgnoredFields, "ignored-conditions": testIgnoredFieldsSatisfyNoCondition,
		"lifecycle-syntax": testLifecycleSyntax,
		"absent-features":  testAbsentFeatures, "downloads": testDownloadReservation, "paused-downloads": testPausedDownloads,
		"transition-size": testTransitionSize, "storage-classes": testStorageClasses, "default-checksum": testDefaultChecksum,
		"undeclared-checksum": testUndeclaredChecksum, "many-uploads": testManyOpenUploads, "creation-tags": testCreationTags,
		"absent-targets": testAbsentTargets, "ranges": testRanges, "copy-keep-alive": testCopyKeepAlive,
		"cors": testCORS, "forms": testForms, "quotas": testQuotas, "version-quotas": testQuotaCountsVersions,
		"part-quotas": testQuotaCountsParts, "stalled-downloads": testStalledDownloads,
		"request-limit": testRequestLimit, "bandwidth-limit": testBandwidthLimit,
		"null-marker": testDeletedNullMarker, "upload-marker": testClosedUploadMarker, "invalid-prefix": testInvalidPrefix,
		"prefix-encoding": testPrefixEncoding, "part-gaps": testPartNumberGaps, "character-references": testCharacterReferences,
		"unread-responses": testUnreadResponses, "unread-document": testUnauthorizedDocumentIsNotRead, "expensive-matches": testExpensiveMatches,
		"commit-acls": testACLSettingsAtCommit, "commit-quotas": testQuotasAtCommit, "effective-acls": testEffectiveACLs,
		"condition-values": testConditionValues, "owner-absence": testAbsenceIsHiddenFromOwner, "compared-reads": testComparisonNeedsRead,
		"entry-etags": testEntryETagIsConditionValue, "stale-revocation": testRevocationAtStaleGateway, "stale-purge": testPurgeCancelAtStaleGateway,
		"abandoned-deletion": testAbandonedBucketDeletion, "idle-forms": testIdleFormsHoldNoPermit, "form-filename": testFormFilename,
		"repeated-creation": testRepeatedBucketCreation, "pending-documents": testConcurrentPendingDocuments,
		"connection-limit": testConnectionLimit, "usage-failures": testUsageFailures, "header-tabs": testSignedTab, "listed-time": testListedTime,
		"control-characters": testControlCharactersOutsideKeys, "append-only-parts": testAppendOnlyParts,
		"well-formed-results": testResultsAreWellFormedForEveryKey,
		"unsigned-accounts":   testUnsignedRequestsOfTwoOwners, "copy-conditions": testInvalidCopyConditions,
		"policy-variable": testEscapedPolicyVariable, "older-upload-policy": testPolicyOnUploadOfClusterVersion2,
		"stale-buckets": testBucketListAtStaleGateway, "stale-quota": testTenantQuotaAtStaleGateway, "stale-answers": testConfigurationAtStaleGateway,
		"stale-encryption": testEncryptionAtStaleGateway, "stale-import": testImportAtStaleGateway,
		"stale-refusals": testRefusalsAtStaleGateway, "replaced-comparison": testComparisonWithReplacedVersion,
		"commit-compared": testComparisonIsAuthorizedAtCommit, "stale-denial": testDenialAtStaleGateway, "query-limit": testQueryParameterLimit,
		"resumed-deletion": testRequestsAfterAbandonedDeletion, "transfer-limit": testListingAtTransferLimit,
		"commit-attributes": testUploadAttributesAtCompletion, "unstored-headers": testCompletionWithUnstoredHeaders,
		"inconclusive-listing": testDeletionWithInconclusiveListing,
		"last-decision":        testChargeFollowsLastDecision, "charged-document": testDeferredChargeIncludesDocument,
		"commit-copy-source":     testCopySourceIsAuthorizedAtCommit,
		"invalid-lock-document":  testInvalidLockDocumentsUnderPolicyAreCharged,
		"refused-shared-acl":     testRateRefusalPrecedesSharedVersionsDocument,
		"changed-copy-bucket":    testSourceBucketChangeBeforeCopyOpens,
		"stale-copy-source":      testCopyCommitAtStaleGateway,
		"slow-copy-source":       testKeepAliveDuringFirstSourceRead,
		"stale-absence":          testAbsenceAtStaleGateway,
		"required-upload-header": testRequiredUploadHeader,
		"denied-grant":           testLaterDenialOfGrant, "denied-upload-header": testLaterDenialOfUploadHeader, "quota-message": testQuotaErrorHidesUsage,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := &fixture{T: t, cluster: cluster, dependencies: dependencies, bucket: path.Base(t.Name())}
			f.startServer(ServerOptions{})
			f = f.withNewTenant("owner")
			f.send("PUT", "", "").expect("200")
			run(f)
		})
	}
}

func connectGateway(t *testing.T, cluster *devcluster.Cluster) Dependencies {
	return connectGatewayThrough(t, cluster, func(records object.Records) object.Records { return records })
}

// connectGatewayThrough gives the object service the result of wrapRecords.
func connectGatewayThrough(t *testing.T, cluster *devcluster.Cluster, wrapRecords func(object.Records) object.Records,
	adjustments ...func(*catalog.Environment)) Dependencies {
	var administrator config.Admin
	testutil.RequireNoError(t, config.Load(cluster.Describe().AdminConfigPath, &administrator, nil))
	authority, err := pki.LoadAuthority(administrator.AuthorityPath)
	testutil.RequireNoError(t, err)
	issued, err := authority.Issue(rpc.Peer{Role: rpc.RoleGateway, ID: 1})
	testutil.RequireNoError(t, err)
	settings := config.Cluster{CredentialsPath: filepath.Join(t.TempDir(), "gateway.pem"), Controllers: administrator.Controllers}
	testutil.RequireNoError(t, issued.Save(settings.CredentialsPath))
	connection, err := clustermember.Connect(t.Context(), settings, rpc.RoleGateway, "")
	testutil.RequireNoError(t, err)
	t.Cleanup(connection.Close)
	for _, adjustEnvironment := range adjustments {
		adjustEnvironment(&connection.Environment)
	}
	blobs := blob.NewClient(connection.Environment)
	records := register.NewClient(connection.Environment, blobs)
	objects := object.NewService(connection.Environment, wrapRecords(records), blobs)
	keys := keyring.NewCache(connection.Environment, connection.Client)
	objects.SetKeyring(keys)
	return Dependencies{
		Catalog: connection.Follower, Controller: connection.Client, Objects: objects, Keys: keys,
		Listings: listing.NewClient(connection.Environment, records, objects),
		IsReady:  func() bool { return false }, Domains: []string{"example.test", "s3.example.test"},
		RateLimiter: ratelimit.NewLimiter(connection.Environment),
	}
}

// fixture is one client's view of one bucket. A zero key sends anonymous requests.
type fixture struct {
	*testing.T
	cluster          *devcluster.Cluster
	dependencies     Dependencies
	handler          *Handler
	transport        *http.Transport
	endpoint, bucket string
	key              catalog.AccessKey
	// sessionToken is set if key holds temporary credentials.
	sessionToken string
}

func checkEqual[Value comparable](t testing.TB, name string, actual, expected Value) {
	t.Helper()
	if actual != expected {
		t.Errorf("%s is %.200v, expected %.200v", name, actual, expected)
	}
}

// startServer directs f to a new gateway.
func (f *fixture) startServer(options ServerOptions) {
	f.handler = NewHandler(f.dependencies)
	f.Cleanup(f.handler.Close)
	server, err := NewServer(f.handler, options)
	testutil.RequireNoError(f, err)
	listener, err := new(net.ListenConfig).Listen(f.Context(), "tcp", "127.0.0.1:0")
	testutil.RequireNoError(f, err)
	served := make(chan error, 1)
	go func() { served <- server.Serve(listener) }()
	f.Cleanup(func() { testutil.RequireNoError(f, cmp.Or(server.Close(), <-served)) })
	f.endpoint, f.transport = "http://"+listener.Addr().String(), &http.Transport{DisableCompression: true}
}

func (f *fixture) startTLSServer() {
	certificatePath, roots := filepath.Join(f.TempDir(), "server.pem"), x509.NewCertPool()
	roots.AppendCertsFromPEM(writeCertificate(f.T, certificatePath, 1))
	f.startServer(ServerOptions{CertificateFile: certificatePath, KeyFile: certificatePath})
	f.endpoint, f.transport.TLSClientConfig = strings.Replace(f.endpoint, "http", "https", 1), &tls.Config{RootCAs: roots}
}

func (f *fixture) withKey(key catalog.AccessKey) *fixture {
	other := *f
	other.key, other.sessionToken = key, ""
	return &other
}

func (f *fixture) withBucket(name string) *fixture {
	other := *f
	other.bucket = name
	return &other
}

func (f *fixture) withNewTenant(suffix string) *fixture {
	key, err := f.cluster.Admin.CreateTenant(f.bucket + "-" + suffix)
	testutil.RequireNoError(f, cmp.Or(err, f.dependencies.Catalog.Sync()))
	return f.withKey(key)
}

func (f *fixture) administer(change controlapi.AdminChange) {
	f.Helper()
	testutil.RequireNoError(f, cmp.Or(discardResult(f.cluster.Admin.Administer(change)), f.dependencies.Catalog.Sync()))
}

func (f *fixture) newSDKClient() *sdk.Client {
	return sdk.NewFromConfig(aws.Config{
		Region: devcluster.Region, BaseEndpoint: &f.endpoint, HTTPClient: &http.Client{Transport: f.transport},
		Credentials:                credentials.NewStaticCredentialsProvider(f.key.ID, f.key.Secret, f.sessionToken),
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenSupported,
	}, func(options *sdk.Options) { options.UsePathStyle = true })
}

// newRequest appends target to the bucket's URL. Each of headers has the form "NAME: VALUE".
func (f *fixture) newRequest(method, target, body string, headers ...string) *http.Request {
	request, err := http.NewRequestWithContext(f.Context(), method, f.endpoint+"/"+strings.TrimPrefix(f.bucket+target, "/"),
		strings.NewReader(body))
	testutil.RequireNoError(f, err)
	for _, header := range headers {
		if name, value, _ := strings.Cut(header, ": "); name == "host" {
			request.Host = value
		} else {
			request.Header.Add(name, value)
		}
	}
	if f.key.ID != "" {
		payloadHash := cmp.Or(request.Header.Get("x-amz-content-sha256"), sigv4.UnsignedPayload)
		request.Header.Set("x-amz-content-sha256", payloadHash)
		testutil.RequireNoError(f,
			v4.NewSigner().SignHTTP(f.Context(), f.makeCredentials(), request,
				payloadHash, "s3", devcluster.Region, time.Now(), func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true }))
	}
	return request
}

func (f *fixture) send(method, target, body string, headers ...string) *reply {
	f.Helper()
	return f.readReply(f.transport.RoundTrip(f.newRequest(method, target, body, headers...))) //nolint:bodyclose // readReply closes it.
}

type reply struct {
	t      testing.TB
	status int
	header http.Header
	body   string
}

func (f *fixture) readReply(response *http.Response, err error) *reply {
	f.Helper()
	testutil.RequireNoError(f, err)
	body, err := io.ReadAll(response.Body)
	testutil.RequireNoError(f, cmp.Or(err, response.Body.Close()))
	return &reply{f, response.StatusCode, response.Header, string(body)}
}

// expect takes a status, followed by the error code if there is one, and texts that the body must contain.
func (r *reply) expect(outcome string, texts ...string) *reply {
	r.t.Helper()
	actual := strconv.Itoa(r.status)
	if r.status >= 400 && r.body != "" {
		actual += " " + r.joinElements("Code")
	}
	if actual != outcome {
		r.t.Fatalf("outcome=%q, expected %q: %.500s", actual, outcome, r.body)
	}
	for _, text := range texts {
		if !strings.Contains(r.body, text) {
			r.t.Fatalf("body=%.1000q, expected it to contain %q", r.body, text)
		}
	}
	return r
}

func (r *reply) expectHeader(name, expected string) *reply {
	r.t.Helper()
	checkEqual(r.t, name, r.header.Get(name), expected)
	return r
}

// joinElements returns the texts of all elements called name, separated by spaces.
func (r *reply) joinElements(name string) string {
	var texts []string
	for _, groups := range regexp.MustCompile("<"+name+">([^<]+)<").FindAllStringSubmatch(r.body, -1) {
		texts = append(texts, groups[1])
	}
	return strings.Join(texts, " ")
}
