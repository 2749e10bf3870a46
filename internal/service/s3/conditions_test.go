package s3

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"fmt"
	"net/url"
	"time"

	"ringstore/internal/cluster/catalog"
)

func (f *fixture) withLockedBucket() *fixture {
	f = f.withBucket(f.bucket + "-locked")
	f.send("PUT", "", "", "x-amz-bucket-object-lock-enabled: true").expect("200")
	return f
}

func formatRetention(mode, date string) string {
	return "<Retention><Mode>" + mode + "</Mode><RetainUntilDate>" + date + "</RetainUntilDate></Retention>"
}

func formatLegalHold(status string) string {
	return "<LegalHold><Status>" + status + "</Status></LegalHold>"
}

func formatDateAfter(dayCount int) string { return formatXMLTime(time.Now().AddDate(0, 0, dayCount)) }

func testLockConditions(f *fixture) {
	const allowAll = `"Effect":"Allow","Action":"s3:*","Resource":"BUCKET/*"`
	const denyRetention = `"Effect":"Deny","Action":["s3:PutObject","s3:PutObjectRetention"],"Resource":"BUCKET/*","Condition":`
	f = f.withLockedBucket()
	partner := f.withNewTenant("partner")
	f.send("PUT", "/key", "content", legalHoldHeader+": ON").expect("200")
	for condition, refused := range map[string][2]string{
		`{"StringEquals":{"s3:object-lock-mode":"COMPLIANCE"}}`:                           {"COMPLIANCE", formatDateAfter(1)},
		`{"DateGreaterThan":{"s3:object-lock-retain-until-date":"2999-01-01T00:00:00Z"}}`: {"GOVERNANCE", "9999-12-31T00:00:00Z"},
		`{"NumericGreaterThan":{"s3:object-lock-remaining-retention-days":10}}`:           {"GOVERNANCE", formatDateAfter(11)},
	} {
		f.putPolicy(allowAll, denyRetention+condition)
		partner.send("PUT", "/key?retention", formatRetention(refused[0], refused[1])).expect(denied)
		partner.send("PUT", "/new", "", lockModeHeader+": "+refused[0], retainUntilHeader+": "+refused[1]).expect(denied)
		partner.send("PUT", "/key?retention", formatRetention("GOVERNANCE", "9999-12-31T23:00:00-12:00")).expect("400 InvalidArgument")
		partner.send("PUT", "/key?retention", formatRetention("GOVERNANCE", formatDateAfter(10))).expect("200")
	}

	f.putPolicy(allowAll,
		`"Effect":"Deny","Action":"s3:PutObjectLegalHold","Resource":"BUCKET/*","Condition":{"StringEquals":{"s3:object-lock-legal-hold":"OFF"}}`,
		`"Effect":"Deny","Action":"s3:PutObject","Resource":"BUCKET/*","Condition":{"Null":{"s3:object-lock-mode":true}}`)
	partner.send("PUT", "/key?legal-hold", formatLegalHold("OFF")).expect(denied)
	partner.send("PUT", "/key?legal-hold", formatLegalHold("ON")).expect("200")
	partner.send("PUT", "/new", "", lockModeHeader+": ").expect(denied)

	f.putPolicy(`"Effect":"Allow","Action":"s3:PutObjectLegalHold","Resource":"BUCKET/*",` +
		`"Condition":{"StringEquals":{"s3:object-lock-legal-hold":"ON"}}`)
	partner.send("PUT", "/key?legal-hold", formatLegalHold("ON")).expect("200")
	partner.send("PUT", "/key?legal-hold", formatLegalHold("OFF")).expect(denied)
	partner.send("PUT", "/key?retention", formatRetention("GOVERNANCE", formatDateAfter(20))).expect(denied)
}

func testNoOverwritePolicy(f *fixture) {
	f.putPolicy(`"Effect":"Deny","Action":"s3:PutObject","Resource":"BUCKET/*",` +
		`"Condition":{"Null":{"s3:if-none-match":true},"Bool":{"s3:ObjectCreationOperation":true}}`)
	f.send("PUT", "/key", "original", "if-none-match: *").expect("200")
	f.send("PUT", "/source", "other", "if-none-match: *").expect("200")
	upload := f.createUpload("/key")
	parts := formatPartList(f.send("PUT", upload+"&partNumber=1", "other").expect("200").header.Get("etag"))
	for header, expected := range map[string]string{
		"x-other: x": denied, "if-none-match: ": denied, "if-none-match: x": "501 NotImplemented", "if-none-match: *": "412 PreconditionFailed",
	} {
		f.send("PUT", "/key", "other", header).expect(expected)
		f.send("PUT", "/key", "", header, copySourceHeader+": "+f.bucket+"/source").expect(expected)
		f.send("POST", upload, parts, header).expect(expected)
	}
	f.send("GET", "/key", "").expect("200", "original")
}

func testCopiedTags(f *fixture) {
	const allow = `"Effect":"Allow","Resource":"BUCKET/*","Action":["s3:GetObject","s3:PutObject"`
	const allowTagging = allow + `,"s3:GetObjectTagging","s3:PutObjectTagging"]`
	partner, source := f.withNewTenant("partner"), copySourceHeader+": "+f.bucket+"/source"
	f.send("PUT", "/source", "content", "x-amz-tagging: state=released").expect("200")
	for _, statements := range [][]string{
		{allow + `,"s3:GetObjectTagging"]`},
		{allow + `,"s3:PutObjectTagging"]`},
		{allowTagging, `"Effect":"Deny","Action":"s3:PutObject","Resource":"BUCKET/*","Condition":{"Null":{"s3:RequestObjectTag/state":false}}`},
	} {
		f.putPolicy(statements...)
		partner.send("PUT", "/copy", "", source).expect(denied)
		partner.send("PUT", "/copy", "", source, taggingDirectiveHeader+": REPLACE").expect("200")
		partner.send("PUT", "/second-copy", "", copySourceHeader+": "+f.bucket+"/copy").expect("200")
	}
	f.send("PUT", "/copy", "", source).expect(denied)
	f.putPolicy(allowTagging)
	partner.send("PUT", "/copy", "", source).expect("200")
	f.send("GET", "/copy?tagging", "").expect("200", "released")
}

func testLockHeadersNeedPermission(f *fixture) {
	f = f.withLockedBucket()
	date := formatDateAfter(1)
	f.send("PUT", "/key", "", lockModeHeader+": GOVERNANCE", retainUntilHeader+": "+date, legalHoldHeader+": ON", "x-amz-tagging: a=b").
		expect("200")
	for action, visible := range map[string]map[string]string{
		"GetObject": {}, "GetObjectRetention": {lockModeHeader: "GOVERNANCE", retainUntilHeader: date},
		"GetObjectLegalHold": {legalHoldHeader: "ON"}, "GetObjectTagging": {"x-amz-tagging-count": "1"},
	} {
		f.putPolicy(`"Effect":"Allow","Resource":"BUCKET/*","Action":["s3:GetObject","s3:` + action + `"]`)
		for _, method := range []string{"GET", "HEAD"} {
			response := f.withKey(catalog.AccessKey{}).send(method, "/key", "").expect("200")
			for _, name := range []string{lockModeHeader, retainUntilHeader, legalHoldHeader, "x-amz-tagging-count"} {
				response.expectHeader(name, visible[name])
			}
		}
	}
}

func testUnsignedContentType(f *fixture) {
	expires := time.Now().Add(time.Hour).Unix()
	mac := hmac.New(sha1.New, []byte(f.key.Secret))
	fmt.Fprintf(mac, "PUT\n\nimage/png\n%d\n/%s/key", expires, f.bucket)
	signature := url.QueryEscape(base64.StdEncoding.EncodeToString(mac.Sum(nil)))
	holder := f.withKey(catalog.AccessKey{})
	target := fmt.Sprintf("/key?AWSAccessKeyId=%s&Expires=%d&Signature=%s", f.key.ID, expires, signature)
	holder.send("PUT", target, "", "content-type: image/png", "content-type: text/html").expect("400 InvalidArgument")
	holder.send("PUT", target, "", "content-type: image/png").expect("200")
	f.send("GET", "/key", "").expectHeader("content-type", "image/png")
}
