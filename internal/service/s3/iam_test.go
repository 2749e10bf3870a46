package s3

func testTenantKeys(f *fixture) {
	other := f.withNewTenant("other")
	created := f.withCredentials(f.callService("iam", "CreateAccessKey", "UserName=vendor"))
	checkEqual(f, "ID with the checksum", created.key.ID, f.dependencies.Catalog.Current().MakeTenantKeyID(created.key.ID))
	created.send("PUT", "/key", "content").expect("200")
	checkEqual(f, "keys with the label", f.callService("iam", "ListAccessKeys", "UserName=vendor").joinElements("AccessKeyId"), created.key.ID)
	checkEqual(f, "keys of the other tenant", other.callService("iam", "ListAccessKeys").joinElements("AccessKeyId"), other.key.ID)
	f.callService("iam", "CreateAccessKey", "UserName=a\nb").expect("400 ValidationError")

	selector := "AccessKeyId=" + created.key.ID
	for _, client := range []*fixture{created, f.withCredentials(f.assumeRole())} {
		client.callService("iam", "ListAccessKeys").expect(denied)
		client.callService("iam", "CreateAccessKey").expect(denied)
		client.callService("iam", "DeleteAccessKey", selector).expect(denied)
	}
	other.callService("iam", "DeleteAccessKey", selector).expect("404 NoSuchEntity")
	f.callService("iam", "DeleteAccessKey", selector, "UserName=other").expect("404 NoSuchEntity")
	f.callService("iam", "DeleteAccessKey", "AccessKeyId="+f.key.ID).expect(denied)
	created.send("GET", "/key", "").expect("200")
	for range 2 {
		f.callService("iam", "DeleteAccessKey", selector).expect("200")
		created.send("GET", "/key", "").expect(revoked)
	}
}
