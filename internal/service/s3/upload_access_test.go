package s3

import (
	"fmt"
	"strings"
	"time"

	"ringstore/internal/domain/object"
	"ringstore/internal/testing/testutil"
)

// prepareStoredCompletion is prepareCompletion for an upload as cluster version 2 stored it: without uploadConditionHeaders.
func (f *fixture) prepareStoredCompletion(headers ...string) (target, partList string) {
	f.Helper()
	f.send("PUT", "/template", "", headers...).expect("200")
	objects, bucket := f.dependencies.Objects, f.findBucketID()
	template, err := objects.Head(object.GetInput{Target: object.Target{Bucket: bucket, Name: "template"}})
	testutil.RequireNoError(f, err)
	upload, err := objects.CreateUpload(object.CreateUploadInput{
		Target: object.Target{Bucket: bucket, Name: "key", Authorizer: tenantAccess(f.key.Tenant)}, Attributes: template.Attributes,
	})
	testutil.RequireNoError(f, err)
	return f.uploadOnlyPart(upload.UploadID)
}

// prepareCompletion creates an upload of /key with headers and one part. It returns the target and the body of its completion.
func (f *fixture) prepareCompletion(headers ...string) (target, partList string) {
	f.Helper()
	return f.uploadOnlyPart(f.send("POST", "/key?uploads", "", headers...).expect("200").joinElements("UploadId"))
}

func (f *fixture) uploadOnlyPart(uploadID string) (target, partList string) {
	f.Helper()
	target = "/key?uploadId=" + uploadID
	return target, formatPartList(f.send("PUT", target+"&partNumber=1", "x").expect("200").header.Get("ETag"))
}

// formatObjectStatement returns an argument of putPolicy. conditions holds the members of Condition, or is empty.
func formatObjectStatement(effect, action, conditions string) string {
	statement := fmt.Sprintf(`"Effect":%q,"Action":"s3:%s","Resource":"BUCKET/*"`, effect, action)
	if conditions != "" {
		statement += `,"Condition":{` + conditions + "}"
	}
	return statement
}

func testUploadAttributesAtCompletion(f *fixture) {
	f = f.withBucket(f.bucket + "-locked")
	f.send("PUT", "", "", "x-amz-bucket-object-lock-enabled: true").expect("200")
	guest := f.withNewTenant("guest")
	allowAll, allowPut := formatObjectStatement("Allow", "PutObject*", ""), formatObjectStatement("Allow", "PutObject", "")
	retention := "x-amz-object-lock-mode: COMPLIANCE\nx-amz-object-lock-retain-until-date: " +
		time.Now().UTC().AddDate(0, 0, 30).Format(time.RFC3339)
	for _, c := range []struct{ action, headers, conditions string }{
		{"PutObjectAcl", "x-amz-acl: public-read", `"StringEquals":{"s3:x-amz-acl":"public-read"}`},
		{"PutObjectAcl", "x-amz-grant-read: uri=" + groupURIPrefix + "AllUsers", `"StringLike":{"s3:x-amz-grant-read":"*AllUsers*"}`},
		{"PutObjectTagging", "x-amz-tagging: state=released", `"StringEquals":{"s3:RequestObjectTag/state":"released"}`},
		{"PutObjectTagging", "x-amz-tagging: empty=", `"Null":{"s3:RequestObjectTag/empty":false,"s3:RequestObjectTag/absent":true}`},
		{"PutObjectLegalHold", "x-amz-object-lock-legal-hold: ON", `"StringEquals":{"s3:object-lock-legal-hold":"ON"}`},
		{"PutObjectRetention", retention,
			`"StringEquals":{"s3:object-lock-mode":"COMPLIANCE"},"NumericEquals":{"s3:object-lock-remaining-retention-days":30}`},
	} {
		f.putPolicy(allowAll)
		target, partList := guest.prepareCompletion(strings.Split(c.headers, "\n")...)
		for _, statements := range [][]string{
			{allowAll, formatObjectStatement("Deny", c.action, "")},
			{allowAll, formatObjectStatement("Deny", c.action, c.conditions)},
			{allowAll, formatObjectStatement("Deny", "PutObject", c.conditions)},
			{allowPut},
		} {
			f.putPolicy(statements...)
			guest.send("POST", target, partList).expect(denied)
		}
		f.send("GET", "/key", "").expect("404 NoSuchKey")
		f.putPolicy(allowPut, formatObjectStatement("Allow", c.action, c.conditions))
		guest.send("POST", target, partList).expect("200")
		// A repeated completion commits nothing.
		f.putPolicy(allowPut)
		guest.send("POST", target, partList).expect("200")
		f.send("DELETE", "/key", "").expect("204")
	}
}

func testCompletionWithUnstoredHeaders(f *fixture) {
	guest := f.withNewTenant("guest")
	ownerID, guestID := f.key.Tenant.String(), guest.key.Tenant.String()
	for _, headers := range [][]string{
		{"x-amz-acl: bucket-owner-full-control"},
		{"x-amz-acl: private"},
		{"x-amz-storage-class: STANDARD_IA"},
		{"x-amz-grant-full-control: id=" + ownerID},
		{"x-amz-grant-full-control: id=" + ownerID, "x-amz-grant-read: uri=" + groupURIPrefix + "AllUsers"},
		{fmt.Sprintf("x-amz-grant-read: id=%q, id=%q", guestID, ownerID)},
		{fmt.Sprintf("x-amz-grant-read: id=%s,id=%s", ownerID, guestID)},
	} {
		name, value, _ := strings.Cut(headers[0], ": ")
		operands := fmt.Sprintf(`{"s3:%s":%q}`, name, value)
		f.putPolicy(formatObjectStatement("Allow", "PutObject", ""), formatObjectStatement("Allow", "PutObject*", `"StringEquals":`+operands),
			`"Effect":"Deny","NotAction":"s3:PutObject","Resource":"BUCKET/*","Condition":{"StringNotEquals":`+operands+"}")
		target, partList := guest.prepareCompletion(append(headers, "x-amz-tagging: state=draft")...)
		guest.send("POST", target, partList).expect("200")
		// Other headers, which the policy denies, yield the same stored upload.
		f.putPolicy(formatObjectStatement("Allow", "PutObject*", ""))
		target, partList = guest.prepareStoredCompletion(headers...)
		f.putPolicy(formatObjectStatement("Allow", "PutObject*", ""), formatObjectStatement("Deny", "PutObject", `"StringNotEquals":`+operands))
		guest.send("POST", target, partList).expect(denied)
	}
}

func testLaterDenialOfGrant(f *fixture) {
	const publicGrant = "uri=" + groupURIPrefix + "AllUsers"
	guest, allowAll := f.withNewTenant("guest"), formatObjectStatement("Allow", "PutObject*", "")
	for _, prepare := range []func(...string) (string, string){guest.prepareCompletion, guest.prepareStoredCompletion} {
		// The second set of headers yields the ACL public-read.
		for _, headers := range [][]string{nil, {"x-amz-grant-full-control: id=" + f.key.Tenant.String()}} {
			f.putPolicy(allowAll)
			target, partList := prepare(append(headers, "x-amz-grant-read: "+publicGrant)...)
			for _, conditions := range []string{
				`"StringEquals":{"s3:x-amz-grant-read":"` + publicGrant + `"}`, `"StringLike":{"s3:x-amz-grant-read":"*AllUsers*"}`,
				`"Null":{"s3:x-amz-grant-read":false}`,
			} {
				f.putPolicy(allowAll, formatObjectStatement("Deny", "PutObject", conditions))
				guest.send("POST", target, partList).expect(denied)
			}
		}
	}
	f.send("GET", "/key", "").expect("404 NoSuchKey")
}

func testLaterDenialOfUploadHeader(f *fixture) {
	const (
		onPut, onOthers   = `"Action":"s3:PutObject"`, `"NotAction":"s3:PutObject"`
		tagging           = "x-amz-tagging: state=draft"
		lacksOwnerControl = `"StringNotEquals":{"s3:x-amz-acl":"bucket-owner-full-control"}`
		isInfrequent      = `"StringEquals":{"s3:x-amz-storage-class":"STANDARD_IA"}`
	)
	guest, allowAll := f.withNewTenant("guest"), formatObjectStatement("Allow", "PutObject*", "")
	for _, c := range []struct{ headers, actions, conditions, expected string }{
		{"x-amz-storage-class: STANDARD_IA", onPut, isInfrequent, denied},
		{"x-amz-storage-class: STANDARD", onPut, isInfrequent, "200"},
		{"x-amz-acl: private", onPut, `"Null":{"s3:x-amz-acl":false},` + lacksOwnerControl, denied},
		{tagging, onOthers, lacksOwnerControl, denied},
		{tagging + "\nx-amz-acl: bucket-owner-full-control", onOthers, lacksOwnerControl, "200"},
		{"x-amz-acl: public-read", onPut, `"Null":{"s3:x-amz-grant-read":false}`, "200"},
	} {
		f.putPolicy(allowAll)
		target, partList := guest.prepareCompletion(strings.Split(c.headers, "\n")...)
		f.putPolicy(allowAll, `"Effect":"Deny","Resource":"BUCKET/*",`+c.actions+`,"Condition":{`+c.conditions+"}")
		guest.send("POST", target, partList).expect(c.expected)
	}
	version, err := f.dependencies.Objects.Head(object.GetInput{Target: object.Target{Bucket: f.findBucketID(), Name: "key"}})
	if err != nil || hasUploadHeaders(&version.Attributes) {
		f.Errorf("the version has headers=%v error=%v, expected none of the upload's", version.Headers, err)
	}
}

func testRequiredUploadHeader(f *fixture) {
	guest := f.withNewTenant("guest")
	allowAll, allowReads := formatObjectStatement("Allow", "PutObject*", ""), formatObjectStatement("Allow", "GetObject", "")
	f.send("PUT", "/source", "content").expect("200")
	for _, c := range []struct{ required, other string }{
		{"x-amz-acl: bucket-owner-full-control", "x-amz-acl: private"},
		{"x-amz-grant-full-control: id=" + f.key.Tenant.String(), "x-amz-tagging: state=draft"},
		{"x-amz-storage-class: STANDARD_IA", "content-type: text/plain"},
	} {
		name, value, _ := strings.Cut(c.required, ": ")
		operands := fmt.Sprintf(`{"s3:%s":%q}`, name, value)
		for _, statements := range [][]string{
			{allowReads, allowAll, formatObjectStatement("Deny", "PutObject", `"StringNotEquals":`+operands)},
			{allowReads, formatObjectStatement("Allow", "PutObject", `"StringEquals":`+operands)},
		} {
			for header, expected := range map[string]string{c.required: "200", c.other: denied} {
				f.putPolicy(allowAll)
				target, partList := guest.prepareCompletion(header)
				f.putPolicy(statements...)
				guest.send("POST", "/key?uploads", "", header).expect(expected)
				guest.send("PUT", target+"&partNumber=2", "content").expect(expected)
				guest.send("PUT", target+"&partNumber=3", "", "x-amz-copy-source: "+f.bucket+"/source").expect(expected)
				// The second request repeats the completion.
				for range 2 {
					guest.send("POST", target, partList).expect(expected)
				}
				// The policy also binds the repetition of a completion that an earlier policy allowed.
				f.putPolicy(allowAll)
				guest.send("POST", target, partList).expect("200")
				f.putPolicy(statements...)
				guest.send("POST", target, partList).expect(expected)
			}
		}
	}
}

func testPolicyOnUploadOfClusterVersion2(f *fixture) {
	const (
		isInfrequent    = `"StringEquals":{"s3:x-amz-storage-class":"STANDARD_IA"}`
		isNotInfrequent = `"StringNotEquals":{"s3:x-amz-storage-class":"STANDARD_IA"}`
	)
	guest, allowAll := f.withNewTenant("guest"), formatObjectStatement("Allow", "PutObject*", "")
	for _, c := range []struct {
		statements []string
		expected   string
	}{
		{[]string{allowAll, formatObjectStatement("Deny", "PutObject", isInfrequent)}, denied},
		{[]string{allowAll, formatObjectStatement("Deny", "PutObject", `"StringEquals":{"s3:x-amz-acl":"private"}`)}, denied},
		{[]string{formatObjectStatement("Allow", "PutObject", isNotInfrequent)}, denied},
		// The stored ACL excludes this header.
		{[]string{allowAll, formatObjectStatement("Deny", "PutObject", `"StringEquals":{"s3:x-amz-acl":"public-read"}`)}, "200"},
	} {
		f.putPolicy(allowAll)
		target, partList := guest.prepareStoredCompletion("x-amz-storage-class: STANDARD_IA", "x-amz-acl: private")
		f.putPolicy(c.statements...)
		guest.send("PUT", target+"&partNumber=2", "content").expect(c.expected)
		guest.send("POST", target, partList).expect(c.expected)
		// A new upload shows that it had no such header.
		target, partList = guest.prepareCompletion()
		guest.send("POST", target, partList).expect("200")
		guest.send("POST", target, partList).expect("200")
	}
}
