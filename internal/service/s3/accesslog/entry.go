package accesslog

import (
	"strconv"
	"strings"
	"time"
)

// maxTextLength is the length of the longest key. Longer values are truncated.
const maxTextLength = 1024

// Entry describes one S3 request. Its strings may hold any bytes.
type Entry struct {
	StartedAt time.Time
	Duration  time.Duration
	RequestID string
	// RemoteAddress is the client. It is the peer of the TCP connection, unless ProxyAddress names that peer.
	RemoteAddress, ProxyAddress string
	// AccessKeyID and TenantID are set if the request named a valid key, even with a wrong signature.
	AccessKeyID       string
	TenantID          uint64
	Method, Operation string
	Bucket, Key       string
	VersionID         string
	// Session has the form ACCESS_KEY/NAME for temporary credentials, whose parent is AccessKeyID. Subject is that of their ID token.
	Session, Subject string
	// Authentication is "header", "presigned" or "form", or empty for a request without a signature.
	Authentication string
	// SourceBucket, SourceKey and SourceVersionID name the source of a copy.
	SourceBucket, SourceKey, SourceVersionID string
	Deletions                                []Deletion
	Status                                   int
	// Result is "OK", "Aborted" or an S3 error code.
	Result                   string
	ReceivedBytes, SentBytes int64
	UserAgent                string
}

// Deletion is one entry of DeleteObjects. Result is "OK" or an S3 error code.
type Deletion struct{ Key, VersionID, Result string }

// appendLine appends a JSON object that consists of printable ASCII, and a newline.
func (e *Entry) appendLine(line []byte) []byte {
	line = append(line, `{"time":"`...)
	line = append(e.StartedAt.UTC().AppendFormat(line, time.RFC3339Nano), '"')
	line = appendText(line, `,"request_id":"`, e.RequestID)
	line = appendText(line, `,"remote_address":"`, e.RemoteAddress)
	line = appendText(line, `,"proxy_address":"`, e.ProxyAddress)
	line = appendText(line, `,"access_key":"`, e.AccessKeyID)
	line = appendNumber(line, `,"tenant_id":`, int64(e.TenantID))
	line = appendText(line, `,"session":"`, e.Session)
	line = appendText(line, `,"subject":"`, e.Subject)
	line = appendText(line, `,"authentication":"`, e.Authentication)
	line = appendText(line, `,"method":"`, e.Method)
	line = appendText(line, `,"operation":"`, e.Operation)
	line = appendText(line, `,"bucket":"`, e.Bucket)
	line = appendText(line, `,"key":"`, RedactSecretURL(e.Key))
	line = appendText(line, `,"version_id":"`, RedactSecretURL(e.VersionID))
	line = appendText(line, `,"source_bucket":"`, e.SourceBucket)
	line = appendText(line, `,"source_key":"`, RedactSecretURL(e.SourceKey))
	line = appendText(line, `,"source_version_id":"`, RedactSecretURL(e.SourceVersionID))
	line = appendNumber(line, `,"status":`, int64(e.Status))
	line = appendText(line, `,"result":"`, e.Result)
	line = appendNumber(line, `,"received_bytes":`, e.ReceivedBytes)
	line = appendNumber(line, `,"sent_bytes":`, e.SentBytes)
	line = appendNumber(line, `,"duration_us":`, e.Duration.Microseconds())
	line = appendText(line, `,"user_agent":"`, e.UserAgent)
	return append(appendDeletions(line, e.Deletions), "}\n"...)
}

func appendDeletions(line []byte, deletions []Deletion) []byte {
	if len(deletions) == 0 {
		return line
	}
	line = append(line, `,"deletions":[`...)
	for _, deletion := range deletions {
		// Result is first, because it is never empty.
		line = appendText(line, `{"result":"`, deletion.Result)
		line = appendText(line, `,"key":"`, RedactSecretURL(deletion.Key))
		line = appendText(line, `,"version_id":"`, RedactSecretURL(deletion.VersionID))
		line = append(line, "},"...)
	}
	line[len(line)-1] = ']'
	return line
}

func appendNumber(line []byte, prefix string, value int64) []byte {
	return strconv.AppendInt(append(line, prefix...), value, 10)
}

// appendText omits an empty value. It uses percent-encoding and not JSON's escapes, so that invalid UTF-8
// survives, and a value holds no control character even after a JSON parser has decoded it.
func appendText(line []byte, prefix, value string) []byte {
	if value == "" {
		return line
	}
	return append(appendEscaped(append(line, prefix...), truncateText(value), escapedInJSON), '"')
}

func truncateText(value string) string { return value[:min(len(value), maxTextLength)] }

// escapeSet is true at the index of each byte that gets percent-encoded.
type escapeSet [256]bool

var escapedInJSON = makeEscapeSet("%")

// makeEscapeSet returns the set of characters, the quote, the backslash, and all bytes outside printable ASCII.
func makeEscapeSet(characters string) *escapeSet {
	var set escapeSet
	for character := range set {
		set[character] = character < ' ' || character > '~' || strings.ContainsRune(characters+`"\`, rune(character))
	}
	return &set
}

func appendEscaped(line []byte, value string, escaped *escapeSet) []byte {
	const hexDigits = "0123456789ABCDEF"
	start := 0
	for index := range len(value) {
		if character := value[index]; escaped[character] {
			line = append(append(line, value[start:index]...), '%', hexDigits[character>>4], hexDigits[character&15])
			start = index + 1
		}
	}
	return append(line, value[start:]...)
}
