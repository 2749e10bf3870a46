package sigv4

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

const (
	// MaxClockSkew is the largest accepted difference between a request's time and the server's.
	MaxClockSkew = 15 * time.Minute
	// MaxPresignedLifetime is the limit of X-Amz-Expires.
	MaxPresignedLifetime = 7 * 24 * time.Hour

	maxRegionLength  = 64
	maxSignedHeaders = 512

	amazonPrefix       = "x-amz-"
	dateHeader         = "x-amz-date"
	payloadHashHeader  = "x-amz-content-sha256"
	signatureParameter = "X-Amz-Signature"
)

// Scheme is the way in which a request is signed.
type Scheme uint8

// The schemes.
const (
	Anonymous Scheme = iota
	HeaderV4
	PresignedV4
	HeaderV2
	PresignedV2
)

// PayloadMode is the encoding of a body and the way in which the signature covers it.
type PayloadMode uint8

// The payload modes.
const (
	// PayloadUnsigned is a plain body that is not signed.
	PayloadUnsigned PayloadMode = iota
	// PayloadHashed is a plain body whose SHA-256 must equal Signature.PayloadHash.
	PayloadHashed
	// PayloadUnsignedTrailer is an aws-chunked body with trailers and no signatures.
	PayloadUnsignedTrailer
	// PayloadSignedChunks is an aws-chunked body with a signature in each chunk.
	PayloadSignedChunks
	// PayloadSignedTrailer is PayloadSignedChunks followed by signed trailers.
	PayloadSignedTrailer
)

// IsChunked reports whether the body must be decoded by a ChunkReader.
func (m PayloadMode) IsChunked() bool { return m >= PayloadUnsignedTrailer }

// Signature is the claim of a request to come from AccessKeyID. Verifier.Verify checks it.
type Signature struct {
	Scheme      Scheme
	AccessKeyID string
	PayloadMode PayloadMode
	PayloadHash [32]byte

	// scope.key is set by Verify. For Version 2, scope.timestamp is the date line of the string to sign.
	scope         scope
	signedHeaders string
	payloadText   string
	value         digest
	// encodedValue is the base64 signature of Version 2.
	encodedValue string
}

// IsSignatureParameter reports whether the query parameter name belongs to a presigned URL's signature.
func IsSignatureParameter(name string) bool {
	switch name {
	case "X-Amz-Algorithm", "X-Amz-Credential", "X-Amz-Date", "X-Amz-Expires", "X-Amz-SignedHeaders", signatureParameter,
		"AWSAccessKeyId", "Expires", "Signature":
		return true
	}
	return false
}

// IsHeaderParameter reports whether the query parameter name stands for a header. Presigned URLs
// carry headers in this way.
func IsHeaderParameter(name string) bool {
	hasAmazonPrefix := len(name) > len(amazonPrefix) && strings.EqualFold(name[:len(amazonPrefix)], amazonPrefix)
	return hasAmazonPrefix && !IsSignatureParameter(name) || name == "content-type" || name == "content-md5"
}

// Parse extracts the signature of request and checks all that needs no secret: the syntax, the time,
// and that every x-amz-* header is signed. It adds to request.Headers each query parameter that
// stands for a header. Every error is an *Error.
func (s *Signature) Parse(request *Request, now time.Time) error {
	*s = Signature{}
	authorization, hasHeader := request.Headers.Find("authorization")
	hasQueryV4 := request.Query.Has("X-Amz-Algorithm") || request.Query.Has(signatureParameter)
	hasQueryV2 := request.Query.Has("AWSAccessKeyId") || request.Query.Has("Signature")
	var err error
	switch {
	case hasHeader && (hasQueryV4 || hasQueryV2) || hasQueryV4 && hasQueryV2:
		err = newError("InvalidArgument", "The request uses more than one authentication scheme.")
	case hasQueryV4:
		err = s.parsePresignedV4(request, now)
	case hasQueryV2:
		err = s.parsePresignedV2(request.Query, now)
	case strings.HasPrefix(authorization, algorithm+" "):
		err = s.parseHeaderV4(authorization[len(algorithm):], request.Headers, now)
	case strings.HasPrefix(authorization, prefixV2):
		err = s.parseHeaderV2(authorization[len(prefixV2):], request.Headers, now)
	case authorization != "":
		err = newError("InvalidArgument", "The scheme of the Authorization header is not supported.")
	}
	if err != nil {
		return err
	}
	if err := cmp.Or(checkSingleValues(request.Headers), copyHeaderParameters(request)); err != nil {
		return err
	}
	return s.parsePayloadMode(request.Headers)
}

// ParseForService is Parse for a request to a service other than S3, whose Authorization header signs body.
func (s *Signature) ParseForService(service string, request *Request, body []byte, now time.Time) error {
	*s = Signature{scope: scope{otherService: service}, PayloadMode: PayloadHashed, PayloadHash: sha256.Sum256(body)}
	s.payloadText = hex.EncodeToString(s.PayloadHash[:])
	components, isSigned := strings.CutPrefix(request.Headers.Get("authorization"), algorithm+" ")
	if !isSigned {
		return newError("AccessDenied", "The request needs an Authorization header with the scheme %s.", algorithm)
	}
	return s.parseHeaderV4(components, request.Headers, now)
}

// checkSingleValues refuses a repetition of the headers of which Version 2 signs only the first value.
func checkSingleValues(headers Fields) error {
	for index, header := range headers {
		if name := header.Name; (name == "content-type" || name == "content-md5") && headers[:index].Has(name) {
			return newError("InvalidArgument", "The header %q is repeated.", name)
		}
	}
	return nil
}

func copyHeaderParameters(request *Request) error {
	for _, parameter := range request.Query {
		if !IsHeaderParameter(parameter.Name) {
			continue
		}
		name := strings.ToLower(parameter.Name)
		if !parameter.IsValidHeader() {
			return newError("InvalidArgument", "The query parameter %.64q is not a valid header.", parameter.Name)
		}
		isDifferent := func(header Field) bool { return header.Name == name && header.Value != parameter.Value }
		if !request.Headers.Has(name) {
			request.Headers = append(request.Headers, Field{name, parameter.Value})
		} else if slices.ContainsFunc(request.Headers, isDifferent) {
			return newError("AccessDenied", "The header %.64q differs from the query parameter of the same name.", name)
		}
	}
	return nil
}

func isControlCharacter(character rune) bool {
	return character < ' ' && character != '\t' || character == 0x7f
}

func isNotTokenCharacter(character rune) bool {
	return character <= ' ' || character >= 0x7f || strings.ContainsRune(`"(),/:;<=>?@[\]{}`, character)
}

func (s *Signature) parseHeaderV4(components string, headers Fields, now time.Time) error {
	const code = "AuthorizationHeaderMalformed"
	s.Scheme = HeaderV4
	var credential, value string
	for component := range strings.SplitSeq(components, ",") {
		switch name, text, _ := strings.Cut(strings.TrimSpace(component), "="); {
		case name == "Credential" && credential == "":
			credential = text
		case name == "SignedHeaders" && s.signedHeaders == "":
			s.signedHeaders = text
		case name == "Signature" && value == "":
			value = text
		default:
			return newError(code, "The Authorization header has the unexpected component %.64q.", name)
		}
	}
	signedAt, err := getRequestTime(headers, now)
	if err != nil {
		return err
	}
	s.scope.timestamp = headers.Get(dateHeader)
	if len(s.scope.timestamp) != len(TimeFormat) {
		s.scope.timestamp = signedAt.UTC().Format(TimeFormat)
	}
	if err := s.parseComponents(credential, value, code); err != nil {
		return err
	}
	return s.checkSignedHeaders(headers, code)
}

func (s *Signature) parsePresignedV4(request *Request, now time.Time) error {
	const code = "AuthorizationQueryParametersError"
	query := request.Query
	s.Scheme, s.signedHeaders, s.scope.timestamp = PresignedV4, query.Get("X-Amz-SignedHeaders"), query.Get("X-Amz-Date")
	if name := query.Get("X-Amz-Algorithm"); name != algorithm {
		return newError(code, "X-Amz-Algorithm is %.64q, expected %s.", name, algorithm)
	}
	signedAt, isValid := parseTimestamp(s.scope.timestamp)
	if !isValid {
		return newError(code, "X-Amz-Date is %.64q, expected the format %s.", s.scope.timestamp, TimeFormat)
	}
	const maxSeconds = int64(MaxPresignedLifetime / time.Second)
	seconds, err := strconv.ParseInt(query.Get("X-Amz-Expires"), 10, 64)
	if err != nil || seconds > maxSeconds {
		return newError(code, "X-Amz-Expires is %.64q, expected at most %d seconds.", query.Get("X-Amz-Expires"), maxSeconds)
	}
	if err := s.parseComponents(query.Get("X-Amz-Credential"), query.Get(signatureParameter), code); err != nil {
		return err
	}
	if signedAt.Sub(now) > MaxClockSkew {
		return newError("AccessDenied", "Request is not valid yet")
	}
	if seconds <= 0 || now.Sub(signedAt) > time.Duration(seconds)*time.Second {
		return errExpired
	}
	return s.checkSignedHeaders(request.Headers, code)
}

var errExpired = newError("AccessDenied", "Request has expired")

// parseComponents requires s.scope.timestamp to be in TimeFormat.
func (s *Signature) parseComponents(credential, value, code string) error {
	rest, hasSuffix := strings.CutSuffix(credential, scopeSuffix)
	accessKeyID, rest, _ := strings.Cut(rest, "/")
	date, rest, _ := strings.Cut(rest, "/")
	region, service, _ := strings.Cut(rest, "/")
	if !hasSuffix || service != s.scope.service() || accessKeyID == "" || len(region) > maxRegionLength {
		return newError(code, "The credential is %.128q, expected ACCESS_KEY/DATE/REGION/%s%s.", credential, s.scope.service(), scopeSuffix)
	}
	if date != s.scope.timestamp[:dateLength] {
		return newError(code, "The credential's date %.64q is not the date of the request time %s.", date, s.scope.timestamp)
	}
	s.AccessKeyID, s.scope.region = accessKeyID, region
	if value == "" {
		return newError(code, "The signature is missing.")
	}
	if !decodeDigest(&s.value, value) {
		return errMismatch
	}
	return nil
}

func decodeDigest(destination *digest, text string) bool {
	var encoded [2 * len(destination)]byte
	if len(text) != len(encoded) {
		return false
	}
	copy(encoded[:], text)
	_, err := hex.Decode(destination[:], encoded[:])
	return err == nil
}

// checkSignedHeaders requires distinct sorted names, which bounds the size of the canonical request
// by that of the headers. It exempts x-amz-content-sha256, which the canonical request always holds.
func (s *Signature) checkSignedHeaders(headers Fields, code string) error {
	names := make([]string, 0, 24)
	previous := ""
	for name := range strings.SplitSeq(s.signedHeaders, ";") {
		if name <= previous || len(names) == maxSignedHeaders {
			return newError(code, "SignedHeaders is %.128q, expected at most %d distinct names in ascending order.",
				s.signedHeaders, maxSignedHeaders)
		}
		names, previous = append(names, name), name
	}
	for _, header := range headers {
		mustBeSigned := header.Name == "host" || strings.HasPrefix(header.Name, amazonPrefix) && header.Name != payloadHashHeader
		if mustBeSigned && !slices.Contains(names, header.Name) {
			return newError("AccessDenied", "The header %.64q is present but not signed.", header.Name)
		}
	}
	return nil
}

func (s *Signature) parsePayloadMode(headers Fields) error {
	text, found := headers.Find(payloadHashHeader)
	if !found {
		if s.Scheme == HeaderV4 {
			return newError("InvalidRequest", "The header %s is missing.", payloadHashHeader)
		}
		text = UnsignedPayload
	}
	s.payloadText = text
	switch text {
	case UnsignedPayload:
	case "STREAMING-UNSIGNED-PAYLOAD-TRAILER":
		s.PayloadMode = PayloadUnsignedTrailer
	case "STREAMING-AWS4-HMAC-SHA256-PAYLOAD":
		s.PayloadMode = PayloadSignedChunks
	case "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER":
		s.PayloadMode = PayloadSignedTrailer
	default:
		s.PayloadMode = PayloadHashed
		if !decodeDigest(&s.PayloadHash, text) {
			return newError("InvalidArgument", "%s is %.128q, expected a SHA-256 hash or a payload mode.", payloadHashHeader, text)
		}
	}
	if s.PayloadMode >= PayloadSignedChunks && s.Scheme != HeaderV4 && s.Scheme != PresignedV4 {
		return newError("InvalidRequest", "%s=%s requires Signature Version 4.", payloadHashHeader, text)
	}
	return nil
}

type timestamp struct {
	text   string
	parsed time.Time
}

// latestTimestamp caches one result of parseTimestamp, because most requests of one second carry the same.
var latestTimestamp atomic.Pointer[timestamp]

func parseTimestamp(text string) (time.Time, bool) {
	if len(text) != len(TimeFormat) {
		return time.Time{}, false
	}
	if latest := latestTimestamp.Load(); latest != nil && latest.text == text {
		return latest.parsed, true
	}
	parsed, err := time.Parse(TimeFormat, text)
	if err == nil {
		latestTimestamp.Store(&timestamp{text: strings.Clone(text), parsed: parsed})
	}
	return parsed, err == nil
}

// getRequestTime returns the time in x-amz-date or else in Date, if it is within MaxClockSkew of now.
func getRequestTime(headers Fields, now time.Time) (time.Time, error) {
	text, found := headers.Find(dateHeader)
	if !found {
		text = headers.Get("date")
	}
	signedAt, isValid := parseTimestamp(text)
	for _, layout := range [...]string{time.RFC1123, time.RFC1123Z} {
		if !isValid {
			parsed, err := time.Parse(layout, text)
			signedAt, isValid = parsed, err == nil
		}
	}
	if !isValid || signedAt.Unix() < 0 {
		return signedAt, newError("AccessDenied", "The request time is %.64q, expected a valid Date or %s header.", text, dateHeader)
	}
	if now.Sub(signedAt).Abs() > MaxClockSkew {
		return signedAt, newError("RequestTimeTooSkewed", "The request time %s differs from the server time %s by more than %v.",
			text, now.UTC().Format(TimeFormat), MaxClockSkew)
	}
	return signedAt, nil
}
