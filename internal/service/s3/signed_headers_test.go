package s3

func testSignedTab(f *fixture) {
	f.send("PUT", "/key", "", "x-amz-meta-title: a\tb").expect("200")
	for value, expected := range map[string]string{"a \t\tb": "200", "a\tc": "403 SignatureDoesNotMatch"} {
		request := f.newRequest("PUT", "/key", "", "x-amz-meta-title: a b")
		request.Header.Set("x-amz-meta-title", value)
		f.readReply(f.transport.RoundTrip(request)).expect(expected) //nolint:bodyclose // readReply closes it.
	}
	f.send("HEAD", "/key", "").expectHeader("x-amz-meta-title", "a \t\tb")
}
