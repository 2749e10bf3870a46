package s3

import (
	"fmt"
	"strings"
	"time"
)

// prepareCompletion creates an upload of /key with headers and one part. It returns the target and the body of its completion.
func (f *fixture) prepareCompletion(headers ...string) (target, partList string) {
	f.Helper()
	target = "/key?uploadId=" + f.send("POST", "/key?uploads", "", headers...).expect("200").joinElements("UploadId")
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
	}
}
