package s3

import (
	"strconv"
	"strings"

	"ringstore/internal/service/s3/s3xml"
)

func testBuckets(f *fixture) {
	service, second := f.withBucket(""), f.withBucket("buckets-2")
	service.send("GET", "-/live", "").expect("200")
	service.send("GET", "-/ready", "").expect("503")
	f.send("PUT", "", "").expect("200")
	f.send("PUT", "", "", "x-amz-bucket-object-lock-enabled: true").expect("409 BucketAlreadyOwnedByYou")
	f.withNewTenant("other").send("PUT", "", "").expect("409 BucketAlreadyExists")
	for _, name := range []string{".internal", "ab", "Upper", "a%00b", "192.0.2.1"} {
		f.withBucket(name).send("PUT", "", "").expect("400 InvalidBucketName")
		f.withBucket(name).send("DELETE", "/key", "").expect("400 InvalidBucketName")
	}
	second.send("PUT", "", "<CreateBucketConfiguration><LocationConstraint>cold</LocationConstraint></CreateBucketConfiguration>").
		expect("400 InvalidLocationConstraint", "too few nodes")
	second.send("PUT", "/", "").expect("200")
	second.send("HEAD", "", "").expect("200").expectHeader("x-ringstore-storage-policy", "hot")
	page := service.send("GET", "?max-buckets=1", "").expect("200")
	checkEqual(f, "first page", page.joinElements("Name"), "buckets")
	checkEqual(f, "second page", service.send("GET", "?continuation-token="+page.joinElements("ContinuationToken"), "").joinElements("Name"),
		"buckets-2")

	f.send("PUT", "/key", "content").expect("200")
	f.send("DELETE", "", "").expect("409 BucketNotEmpty")
	f.send("DELETE", "/key", "").expect("204")
	f.send("DELETE", "", "").expect("204")
	f.send("GET", "/key", "").expect("404 NoSuchBucket")
	f.send("PUT", "", "").expect("200")
	f.send("GET", "/key", "").expect("404 NoSuchKey")
}

// testBucketDeletionRace checks that DeleteBucket never destroys an acknowledged object.
func testBucketDeletionRace(f *fixture) {
	upload := f.startUpload("/late", 1)
	f.send("DELETE", "", "").expect("204")
	upload.write("x")
	upload.readReply().expect("404 NoSuchBucket")

	for index := range 5 {
		f := f.withBucket(f.bucket + strconv.Itoa(index))
		f.send("PUT", "", "").expect("200")
		upload := f.startUpload("/key", 1)
		deletion := f.sendHeaders("DELETE", "", "Content-Length: 0")
		upload.write("x")
		if isStored := upload.readReply().status == 200; isStored {
			deletion.readReply().expect("409 BucketNotEmpty")
			f.send("GET", "/key", "").expect("200", "x")
			f.send("PUT", "/key", "y").expect("200")
		}
	}
}

func testBucketDocuments(f *fixture) {
	for _, testCase := range []struct{ subresource, status, absenceCode, document string }{
		{"?tagging", "204", "NoSuchTagSet", "<Tagging><TagSet><Tag><Key>a</Key><Value>&lt;</Value></Tag></TagSet></Tagging>"},
		{"?cors", "200", "NoSuchCORSConfiguration", corsConfiguration},
		{"?policy", "204", "NoSuchBucketPolicy", `{"Statement":{"Effect":"Allow","Principal":"*","Action":"s3:GetObject","Resource":"*"}}`},
		{"?ownershipControls", "200", "OwnershipControlsNotFoundError",
			"<OwnershipControls><Rule><ObjectOwnership>BucketOwnerEnforced</ObjectOwnership></Rule></OwnershipControls>"},
		{"?lifecycle", "200", "NoSuchLifecycleConfiguration", "<LifecycleConfiguration>" +
			"<Rule><ID>a</ID><Filter><And><Prefix>p</Prefix><Tag><Key>k</Key><Value>v</Value></Tag><ObjectSizeGreaterThan>0</ObjectSizeGreaterThan></And></Filter>" +
			"<Status>Enabled</Status><Expiration><Days>3</Days></Expiration><NoncurrentVersionExpiration><NoncurrentDays>2</NoncurrentDays>" +
			"<NewerNoncurrentVersions>1</NewerNoncurrentVersions></NoncurrentVersionExpiration></Rule>" +
			"<Rule><ID>b</ID><Prefix>q</Prefix><Status>Disabled</Status><Expiration><Date>2040-01-01T00:00:00.000Z</Date></Expiration>" +
			"<AbortIncompleteMultipartUpload><DaysAfterInitiation>7</DaysAfterInitiation></AbortIncompleteMultipartUpload></Rule></LifecycleConfiguration>"},
	} {
		f.send("PUT", testCase.subresource, testCase.document).expect(testCase.status)
		stored := f.send("GET", testCase.subresource, "").expect("200")
		stored.body = strings.Replace(stored.body, s3xml.Namespace, "", 1)
		stored.expect("200", testCase.document)
		f.send("DELETE", testCase.subresource, "").expect("204")
		f.send("GET", testCase.subresource, "").expect("404 " + testCase.absenceCode)
	}
}

func testVirtualHosts(f *fixture) {
	service, host := f.withBucket(""), "host: "+f.bucket+".S3.example.test:9000"
	service.send("PUT", "/-/ready", "content", host).expect("200")
	service.send("GET", "/-/ready", "", host).expect("200", "content")
	service.send("GET", "/", "", host).expect("200", "<Key>-/ready</Key>")
	f.send("GET", "/-/ready", "", "host: s3.example.test").expect("200", "content")
}
