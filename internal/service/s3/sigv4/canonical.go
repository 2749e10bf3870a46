package sigv4

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"
)

// Protocol constants of Signature Version 4.
const (
	// TimeFormat is the layout of x-amz-date, in UTC.
	TimeFormat = "20060102T150405Z"
	// UnsignedPayload is the x-amz-content-sha256 of a body that the signature does not cover.
	UnsignedPayload = "UNSIGNED-PAYLOAD"
	// EmptyPayloadHash is the x-amz-content-sha256 of an empty body.
	EmptyPayloadHash = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"

	algorithm      = "AWS4-HMAC-SHA256"
	scopeSuffix    = "/aws4_request"
	storageService = "s3"
	dateLength     = len("20060102")
)

// digest is a SHA-256 hash, a signature or a signing key.
type digest = [sha256.Size]byte

// computeHMAC returns the HMAC-SHA256 of message (RFC 2104). Unlike crypto/hmac it does not allocate
// for a short message.
func computeHMAC(key, message []byte) digest {
	if len(key) > sha256.BlockSize {
		keyHash := sha256.Sum256(key)
		key = keyHash[:]
	}
	var storage [512]byte
	pad := storage[:sha256.BlockSize]
	copy(pad, key)
	for index := range pad {
		pad[index] ^= 0x36
	}
	inner := sha256.Sum256(append(pad, message...))
	for index := range pad {
		pad[index] ^= 0x36 ^ 0x5c
	}
	return sha256.Sum256(append(pad, inner[:]...))
}

func deriveKey(secret, date, region, service string) digest {
	key := computeHMAC([]byte("AWS4"+secret), []byte(date))
	for _, component := range [...]string{region, service, "aws4_request"} {
		key = computeHMAC(key[:], []byte(component))
	}
	return key
}

// scope is the key, time and region of the signatures of one request.
type scope struct {
	key               digest
	timestamp, region string
	// otherService is empty for S3.
	otherService string
}

func (s *scope) service() string { return cmp.Or(s.otherService, storageService) }

func (s *scope) appendCredentialScope(text []byte) []byte {
	text = append(append(text, s.timestamp[:dateLength]...), '/')
	text = append(append(text, s.region...), '/')
	return append(append(text, s.service()...), scopeSuffix...)
}

// signHashes signs a string to sign that ends with one line for each of hashes.
func (s *scope) signHashes(algorithmName string, hashes ...digest) digest {
	text := make([]byte, 0, 384)
	text = append(append(text, algorithmName...), '\n')
	text = append(append(text, s.timestamp...), '\n')
	text = s.appendCredentialScope(text)
	for index := range hashes {
		text = hex.AppendEncode(append(text, '\n'), hashes[index][:])
	}
	return computeHMAC(s.key[:], text)
}

// signRequest signs request with canonicalPath in place of its path.
func (s *scope) signRequest(request *Request, canonicalPath []byte, signedHeaders, payloadHash string) digest {
	text := make([]byte, 0, 1024)
	text = append(append(text, request.Method...), '\n')
	text = append(append(text, canonicalPath...), '\n')
	text = append(appendCanonicalQuery(text, request.Query), '\n')
	headers := makeHeaderIndex(request.Headers)
	for name := range strings.SplitSeq(signedHeaders, ";") {
		text = append(append(text, name...), ':')
		text = append(appendHeaderValues(text, headers.findCandidates(name), name, true), '\n')
	}
	text = append(append(text, '\n'), signedHeaders...)
	text = append(append(text, '\n'), payloadHash...)
	return s.signHashes(algorithm, sha256.Sum256(text))
}

func appendCanonicalQuery(text []byte, query Fields) []byte {
	if len(query) == 0 {
		return text
	}
	sorted := append(make(Fields, 0, 16), query...)
	slices.SortFunc(sorted, func(a, b Field) int {
		return cmp.Or(compareEscaped(a.Name, b.Name), compareEscaped(a.Value, b.Value))
	})
	separator := ""
	for _, parameter := range sorted {
		if parameter.Name != signatureParameter {
			text = AppendEscaped(append(text, separator...), parameter.Name)
			text = AppendEscaped(append(text, '='), parameter.Value)
			separator = "&"
		}
	}
	return text
}

// compareEscaped orders a and b as their percent-encodings. "%" precedes every unreserved byte.
func compareEscaped(a, b string) int {
	for index := range min(len(a), len(b)) {
		switch left, right := a[index], b[index]; {
		case left == right:
		case isUnreserved(left) == isUnreserved(right):
			return cmp.Compare(left, right)
		case isUnreserved(left):
			return 1
		default:
			return -1
		}
	}
	return cmp.Compare(len(a), len(b))
}

// appendHeaderValues appends the trimmed values of name, separated by commas.
func appendHeaderValues(text []byte, headers Fields, name string, collapseSpaces bool) []byte {
	separator := ""
	for _, header := range headers {
		if header.Name != name {
			continue
		}
		text, separator = append(text, separator...), ","
		value := strings.Trim(header.Value, " \t")
		for collapseSpaces {
			word, rest, found := strings.Cut(value, " ")
			if !found {
				break
			}
			text, value = append(append(text, word...), ' '), strings.TrimLeft(rest, " ")
		}
		text = append(text, value...)
	}
	return text
}

// appendSortedNames appends the distinct names of the headers that start with prefix.
func appendSortedNames(names []string, headers Fields, prefix string) []string {
	for _, header := range headers {
		if strings.HasPrefix(header.Name, prefix) {
			names = append(names, header.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
