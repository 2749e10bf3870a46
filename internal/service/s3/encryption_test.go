package s3

import (
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"

	"ringstore/internal/base/encryption"
	"ringstore/internal/base/encryption/encryptiontest"
)

const (
	requestedEncryption      = encryptionHeader + ": AES256"
	encryptionDocumentFormat = "<ServerSideEncryptionConfiguration><Rule><ApplyServerSideEncryptionByDefault>" +
		"<SSEAlgorithm>%s</SSEAlgorithm></ApplyServerSideEncryptionByDefault></Rule></ServerSideEncryptionConfiguration>"
)

func (h customerKeyHeaders) formatKey(key string) []string {
	digest := md5.Sum([]byte(key))
	encode := base64.StdEncoding.EncodeToString
	return []string{h.algorithm + ": AES256", h.key + ": " + encode([]byte(key)), h.digest + ": " + encode(digest[:])}
}

// startServerWithKeyring directs f to a new gateway with HTTPS. keyring may be nil.
func (f *fixture) startServerWithKeyring(keyring encryption.Keyring) {
	f.dependencies = connectGateway(f.T, f.cluster)
	f.dependencies.Objects.SetKeyring(keyring)
	f.startTLSServer()
}

// uploadOnePart returns the replies to the creation of an upload, its part and its completion.
func (f *fixture) uploadOnePart(key string, creationHeaders, partHeaders []string) []*reply {
	created := f.send("POST", key+"?uploads", "", creationHeaders...).expect("200")
	target := key + "?uploadId=" + created.joinElements("UploadId")
	part := f.send("PUT", target+"&partNumber=1", "content", partHeaders...).expect("200")
	const document = "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%s</ETag></Part></CompleteMultipartUpload>"
	return []*reply{created, part, f.send("POST", target, fmt.Sprintf(document, part.header.Get("etag"))).expect("200")}
}

func testCustomerKeys(f *fixture) {
	secret := strings.Repeat("a", encryption.KeySize)
	key, otherKey := targetKeyHeaders.formatKey(secret), targetKeyHeaders.formatKey(strings.ToUpper(secret))
	f.send("PUT", "/key", "content", key...).expect("400 InvalidArgument", "HTTPS")
	f.startTLSServer()
	for _, invalid := range [][]string{
		key[1:], key[:2], {key[0], key[1], otherKey[2]}, targetKeyHeaders.formatKey("short"), append(key, requestedEncryption),
	} {
		f.send("PUT", "/key", "content", invalid...).expect("400 InvalidArgument")
	}
	f.send("PUT", "/key", "content", targetKeyHeaders.algorithm+": AES128", key[1], key[2]).expect("400 InvalidEncryptionAlgorithmError")
	f.send("HEAD", "/key", "").expect("404")

	_, digest, _ := strings.Cut(key[2], ": ")
	f.send("PUT", "/key", "content", key...).expect("200").expectHeader(targetKeyHeaders.digest, digest).expectHeader(encryptionHeader, "")
	f.send("GET", "/key", "", key...).expect("200", "content").expectHeader(targetKeyHeaders.algorithm, aesAlgorithm)
	f.send("GET", "/key", "").expect("400 InvalidRequest")
	f.send("GET", "/key", "", otherKey...).expect(denied)
	f.send("HEAD", "/key", "").expect("400")
	f.send("HEAD", "/key", "", otherKey...).expect("403")
	f.send("GET", "/key?attributes", "", "x-amz-object-attributes: Checksum").expect("400 InvalidRequest")
	f.send("PUT", "/key?tagging", "<Tagging><TagSet/></Tagging>").expect("200")
	f.send("GET", "", "").expect("200", "<Size>7<")

	copyHeaders := slices.Concat(otherKey, []string{copySourceHeader + ": " + f.bucket + "/key"})
	f.send("PUT", "/key", "", copyHeaders...).expect("400 InvalidRequest")
	f.send("PUT", "/key", "", slices.Concat(copyHeaders, sourceKeyHeaders.formatKey(secret))...).expect("200")
	f.send("GET", "/key", "", otherKey...).expect("200", "content")

	f.uploadOnePart("/parts", key, key)
	f.send("GET", "/parts", "", key...).expect("200", "content")
}

func testClusterKeys(f *fixture) {
	withoutKeys := f.withKey(f.key)
	withoutKeys.startServerWithKeyring(nil)
	withoutKeys.send("PUT", "/key", "content", requestedEncryption).expect("501 NotImplemented")
	withoutKeys.send("PUT", "?encryption", fmt.Sprintf(encryptionDocumentFormat, aesAlgorithm)).expect("501 NotImplemented")
	withoutKeys.send("PUT", "/plain", "content").expect("200").expectHeader(encryptionHeader, "")

	f.startServerWithKeyring(&encryptiontest.Keyring{})
	f.send("GET", "/plain", "").expect("200", "content").expectHeader(encryptionHeader, "")
	for _, response := range append(f.uploadOnePart("/parts", nil, nil),
		f.send("PUT", "/key", "content"), f.send("PUT", "/copy", "", copySourceHeader+": "+f.bucket+"/plain"),
		f.send("GET", "/copy", "").expect("200", "content"), f.send("HEAD", "/parts", ""),
	) {
		response.expect("200").expectHeader(encryptionHeader, aesAlgorithm)
	}
	f.send("GET", "/key", "", requestedEncryption).expect("400 InvalidArgument")
	withoutKeys.send("GET", "/key", "").expect("503 ServiceUnavailable", "encryption key")

	f.send("PUT", "?encryption", fmt.Sprintf(encryptionDocumentFormat, "aws:kms")).expect("501 NotImplemented")
	f.send("PUT", "?encryption", fmt.Sprintf(encryptionDocumentFormat, "AES128")).expect("400 MalformedXML")
	f.send("PUT", "?encryption", "<ServerSideEncryptionConfiguration><Rule/></ServerSideEncryptionConfiguration>").expect("400 MalformedXML")
	f.send("PUT", "?encryption", fmt.Sprintf(encryptionDocumentFormat, aesAlgorithm)).expect("200")
	withoutKeys.send("GET", "?encryption", "").expect("200", "<SSEAlgorithm>AES256<")
	withoutKeys.send("PUT", "/plain", "content").expect("501 NotImplemented")
	f.send("DELETE", "?encryption", "").expect("204")
	f.send("GET", "?encryption", "").expect("404 " + string(codeNoEncryption))
}

// testEncryptionChangeDuringWrite also covers a gateway that has missed the change, because both select the default under an old catalog.
func testEncryptionChangeDuringWrite(f *fixture) {
	f.dependencies = connectGateway(f.T, f.cluster)
	f.dependencies.Objects.SetKeyring(&encryptiontest.Keyring{})
	f.startServer(ServerOptions{})
	for _, change := range []struct {
		method, target, document, changeOutcome, writeOutcome, readOutcome string
	}{
		{"PUT", "?encryption", fmt.Sprintf(encryptionDocumentFormat, aesAlgorithm), "200", "503 ServiceUnavailable", "404 NoSuchKey"},
		{"DELETE", "?encryption", "", "204", "503 ServiceUnavailable", "404 NoSuchKey"},
		{"PUT", "?tagging", "<Tagging><TagSet><Tag><Key>k</Key><Value>v</Value></Tag></TagSet></Tagging>", "204", "200", "200"},
	} {
		upload := f.startUpload("/key", 1)
		f.send(change.method, change.target, change.document).expect(change.changeOutcome)
		upload.write("x")
		upload.readReply().expect(change.writeOutcome)
		f.send("GET", "/key", "").expect(change.readOutcome)
	}
}

func testEncryptionPolicy(f *fixture) {
	f.startServerWithKeyring(&encryptiontest.Keyring{})
	key := targetKeyHeaders.formatKey(strings.Repeat("a", encryption.KeySize))
	for name, headers := range map[string][2][]string{encryptionHeader: {{requestedEncryption}}, targetKeyHeaders.algorithm: {key, key}} {
		const policy = `{"Statement":{"Effect":"Deny","Principal":"*","Action":"s3:PutObject","Resource":"arn:aws:s3:::%s/*",` +
			`"Condition":{"Null":{"s3:%s":"true"}}}}`
		f.send("PUT", "?policy", fmt.Sprintf(policy, f.bucket, name)).expect("204")
		f.send("PUT", "/key", "content").expect(denied)
		f.send("POST", "/key?uploads", "").expect(denied)
		f.send("PUT", "/key", "content", headers[0]...).expect("200")
		f.uploadOnePart("/key", headers[0], headers[1])
	}
}
