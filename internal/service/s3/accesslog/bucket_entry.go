package accesslog

import (
	"cmp"
	"strconv"
	"time"

	"ringstore/internal/service/s3/sigv4"
)

// UnknownSize is the ObjectSize of a request that has read or written no object.
const UnknownSize = -1

var (
	// escapedInField has the characters that end or open a field for the usual parsers.
	escapedInField  = makeEscapeSet(" '[]")
	escapedInQuotes = makeEscapeSet("")
)

// BucketEntry is one line in the format of Amazon's server access logs. Its strings may hold any bytes.
type BucketEntry struct {
	BucketOwner, Bucket            string
	StartedAt                      time.Time
	RemoteIP, Requester, RequestID string
	Operation, Key                 string
	// Method is empty in the additional lines of a copy and of DeleteObjects, which have no request line.
	Method, RawPath, RawQuery     string
	Status                        int
	ErrorCode                     string
	SentBytes, ObjectSize         int64
	Duration                      time.Duration
	Referer, UserAgent, VersionID string
	SignatureVersion, CipherSuite string
	AuthenticationType, Host      string
	TLSVersion                    string
	IsACLRequired                 bool
	// IsPassive means that the line causes no log object, but waits for one that another line causes.
	IsPassive bool
}

// appendLine appends 26 fields that consist of printable ASCII, and a newline.
func (e *BucketEntry) appendLine(line []byte) []byte {
	return e.appendRequestFields(appendFields(line, e.BucketOwner, e.Bucket))
}

// appendRequestFields appends what follows the bucket in a line.
func (e *BucketEntry) appendRequestFields(line []byte) []byte {
	line = e.StartedAt.UTC().AppendFormat(line, "[02/Jan/2006:15:04:05 -0700] ")
	line = appendFields(line, e.RemoteIP, e.Requester, e.RequestID, e.Operation)
	if e.Key == "-" {
		line = append(line, "%2D "...)
	} else {
		line = append(sigv4.AppendEscapedPath(line, cmp.Or(RedactSecretURL(e.Key), "-")), ' ')
	}
	line = appendFields(appendCount(appendQuoted(line, e.formatRequestLine()), int64(e.Status)), e.ErrorCode)
	line = appendCount(appendCount(line, cmp.Or(e.SentBytes, UnknownSize)), e.ObjectSize)
	// The turn-around time, the host ID and the access point are always absent.
	line = appendFields(appendCount(line, e.Duration.Milliseconds()), "")
	line = appendQuoted(appendQuoted(line, truncateText(redactReferer(e.Referer))), truncateText(e.UserAgent))
	line = appendFields(line, RedactSecretURL(e.VersionID), "", e.SignatureVersion, e.CipherSuite, e.AuthenticationType, e.Host, e.TLSVersion, "")
	if e.IsACLRequired {
		return append(line, "Yes\n"...)
	}
	return append(line, "-\n"...)
}

func (e *BucketEntry) formatRequestLine() string {
	switch {
	case e.Method == "":
		return ""
	case e.RawQuery == "":
		return e.Method + " " + RedactSecretURL(e.RawPath) + " HTTP/1.1"
	}
	return e.Method + " " + RedactSecretURL(e.RawPath) + "?" + redactQuery(e.RawQuery) + " HTTP/1.1"
}

func appendFields(line []byte, values ...string) []byte {
	for _, value := range values {
		line = append(appendEscaped(line, cmp.Or(truncateText(value), "-"), escapedInField), ' ')
	}
	return line
}

func appendQuoted(line []byte, value string) []byte {
	return append(appendEscaped(append(line, '"'), cmp.Or(value, "-"), escapedInQuotes), `" `...)
}

func appendCount(line []byte, count int64) []byte {
	if count == UnknownSize {
		return append(line, "- "...)
	}
	return append(strconv.AppendInt(line, count, 10), ' ')
}
