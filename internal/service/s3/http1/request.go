package http1

import (
	"bufio"
	"bytes"
	"errors"
	"strconv"
	"strings"
	"time"

	"ringstore/internal/base/buffer"
	"ringstore/internal/service/s3/sigv4"
)

// MaxHeadSize bounds a request line with its headers, and also the trailers of a chunked body.
const MaxHeadSize = 20 << 10

// maxFieldCount bounds the parsed headers, each of which takes up to 8 times the bytes of its line.
const maxFieldCount = 1024

// Exchange is one request and its response. Its strings stay valid after the request, but Headers does not.
type Exchange struct {
	// RawPath and RawQuery are exactly what the client sent.
	Method, RawPath, RawQuery string
	// Headers has lowercase names, and keeps the order of the request.
	Headers sigv4.Fields
	// ContentLength is -1 for a body with the chunked transfer coding.
	ContentLength int64
	RemoteAddress string
	IsSecure      bool
	// ProxiedClient is nil unless the connection has begun with a header of the PROXY protocol. Any peer can send one.
	ProxiedClient *ProxiedClient

	connection *connection
	isHTTP10   bool
	// isLast means that the connection closes after the response.
	isLast bool
	// isExpired means that the request has exceeded Server.MaxRequestAge.
	isExpired bool
	// initialPausedDuration is the result of Server.measurePauses at the start of a request that may write, less the time
	// for which the request may have waited unread.
	initialPausedDuration time.Duration
	// latestPausedDuration is the result of measurePauses at the latest wait for the client.
	latestPausedDuration time.Duration
	requestBody
	response

	// IsResponseOptional makes the server discard the response if the client has reset the connection, and serve the requests behind it.
	// It may also withhold the response from a client that pipelines.
	IsResponseOptional bool
	// headReceivedAt is the kernel's last receipt of data before the handler of a write started.
	headReceivedAt time.Time
	// headTimestamp is the socket.timestamp at that start.
	headTimestamp int64
}

// protocolError refuses a request before it reaches the handler.
type protocolError struct {
	status  int
	message string
}

func (e *protocolError) Error() string { return e.message }

// Character classes of RFC 9110.
const (
	classToken = 1 << iota
	classTarget
	classValue
	classHost
)

var characterClasses = func() (classes [256]uint8) {
	for character := ' ' + 1; character < 256; character++ {
		classes[character] = classTarget | classValue
	}
	classes[' '], classes['\t'], classes[0x7f] = classValue, classValue, 0
	const shared = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789!$%&'*+-._~"
	for _, character := range shared + "#^`|" {
		classes[character] |= classToken
	}
	for _, character := range shared + "(),:;=[]" {
		classes[character] |= classHost
	}
	return classes
}()

func isInClass(text string, class uint8) bool {
	for index := range len(text) {
		class &= characterClasses[text[index]]
	}
	return class != 0
}

// appendLine appends one line with its CRLF. A bare LF is refused, because a proxy may not end a line there.
func appendLine(head []byte, reader *bufio.Reader) ([]byte, error) {
	for start := len(head); ; {
		fragment, err := reader.ReadSlice('\n')
		head = append(head, fragment...)
		switch {
		case len(head) > MaxHeadSize:
			return nil, &protocolError{431, "the headers exceed " + strconv.Itoa(MaxHeadSize) + " bytes"}
		case err == nil && !bytes.HasSuffix(head[start:], []byte("\r\n")):
			return nil, &protocolError{400, "a line does not end with CRLF"}
		case !errors.Is(err, bufio.ErrBufferFull):
			return head, err
		}
	}
}

// appendFieldLines appends the lines before the next empty one, with their names in lowercase.
func appendFieldLines(head []byte, reader *bufio.Reader) (_ []byte, err error) {
	for {
		start := len(head)
		if head, err = appendLine(head, reader); err != nil {
			return nil, err
		}
		if len(head) == start+2 {
			return head[:start], nil
		}
		for index := start; index < len(head) && head[index] != ':'; index++ {
			if 'A' <= head[index] && head[index] <= 'Z' {
				head[index] += 'a' - 'A'
			}
		}
	}
}

// readRequest reads the head into one string, of which all strings of e are slices.
func (e *Exchange) readRequest(reader *bufio.Reader) error {
	scratch := buffer.Get(0)
	defer scratch.Release()
	head, err := appendLine(scratch.Data, reader)
	if len(head) == 2 {
		// Some clients send a CRLF after a body.
		head, err = appendLine(scratch.Data, reader)
	}
	if err == nil {
		head, err = appendFieldLines(head, reader)
	}
	if err != nil {
		return err
	}
	requestLine, fieldLines, _ := strings.Cut(string(head), "\r\n")
	authority, err := e.parseRequestLine(requestLine)
	if err == nil {
		e.Headers, err = appendFields(e.Headers, fieldLines)
	}
	if err == nil {
		err = e.interpretHeaders(authority)
	}
	e.openBody(reader)
	return err
}

// parseRequestLine returns the authority of a target in absolute form, or "".
func (e *Exchange) parseRequestLine(line string) (authority string, err error) {
	method, rest, _ := strings.Cut(line, " ")
	target, protocol, _ := strings.Cut(rest, " ")
	switch {
	case method == "" || target == "" || !isInClass(method, classToken) || !isInClass(target, classTarget) ||
		!strings.HasPrefix(protocol, "HTTP/"):
		return "", &protocolError{400, "the request line is malformed"}
	case protocol != "HTTP/1.1" && protocol != "HTTP/1.0":
		return "", &protocolError{505, "the protocol is neither HTTP/1.1 nor HTTP/1.0"}
	}
	e.Method, e.isHTTP10 = method, protocol == "HTTP/1.0"
	e.RawPath, e.RawQuery, _ = strings.Cut(target, "?")
	if target[0] == '/' {
		return "", nil
	}
	scheme, rest, _ := strings.Cut(e.RawPath, "://")
	authority, path, _ := strings.Cut(rest, "/")
	if authority == "" || !isInClass(authority, classHost) || !strings.EqualFold(scheme, "http") && !strings.EqualFold(scheme, "https") {
		return "", &protocolError{400, "the request target is neither a path nor an HTTP URL"}
	}
	e.RawPath = "/" + path
	return authority, nil
}

// appendFields refuses folded lines and space before a colon, as neither leaves a token as the name.
func appendFields(fields sigv4.Fields, lines string) (sigv4.Fields, error) {
	for line := range strings.Lines(lines) {
		name, value, found := strings.Cut(line[:len(line)-2], ":")
		field := sigv4.Field{Name: name, Value: trimWhitespace(value)}
		if !found || !isValidField(field) {
			return nil, &protocolError{400, "a header is malformed"}
		}
		if len(fields) == maxFieldCount {
			return nil, &protocolError{431, "the request has more than " + strconv.Itoa(maxFieldCount) + " headers"}
		}
		fields = append(fields, field)
	}
	return fields, nil
}

func isValidField(field sigv4.Field) bool {
	return field.Name != "" && isInClass(field.Name, classToken) && isInClass(field.Value, classValue)
}

// trimWhitespace is strings.Trim without the set that it builds in each call.
func trimWhitespace(text string) string {
	for text != "" && (text[0] == ' ' || text[0] == '\t') {
		text = text[1:]
	}
	for text != "" && (text[len(text)-1] == ' ' || text[len(text)-1] == '\t') {
		text = text[:len(text)-1]
	}
	return text
}

// equalsToken ignores ASCII case only: the length check excludes Unicode case folding.
func equalsToken(text, token string) bool {
	return len(text) == len(token) && strings.EqualFold(text, token)
}

func hasToken(list, token string) bool {
	for element := range strings.SplitSeq(list, ",") {
		if equalsToken(trimWhitespace(element), token) {
			return true
		}
	}
	return false
}

// interpretHeaders refuses every request whose length a proxy could read differently.
func (e *Exchange) interpretHeaders(authority string) error {
	hostCount, framingCount, isKeptAlive := 0, 0, !e.isHTTP10
	for index, field := range e.Headers {
		switch field.Name {
		case "host":
			hostCount++
			if !isInClass(field.Value, classHost) {
				return &protocolError{400, "Host is malformed"}
			}
			if authority != "" {
				e.Headers[index].Value = authority
			}
		case "content-length":
			length, err := strconv.ParseUint(field.Value, 10, 63)
			if err != nil {
				return &protocolError{400, "Content-Length is not a decimal number"}
			}
			e.ContentLength, framingCount = int64(length), framingCount+1
		case "transfer-encoding":
			if !equalsToken(field.Value, "chunked") || e.isHTTP10 {
				return &protocolError{501, "the only supported Transfer-Encoding is chunked, with HTTP/1.1"}
			}
			e.ContentLength, framingCount = -1, framingCount+1
		case "connection":
			e.isLast = e.isLast || hasToken(field.Value, "close")
			isKeptAlive = isKeptAlive || hasToken(field.Value, "keep-alive")
		case "expect":
			// RFC 9110 defines no other expectation, and does not require a refusal of one.
			e.awaitsContinue = e.awaitsContinue || hasToken(field.Value, "100-continue") && !e.isHTTP10
		}
	}
	e.isLast = e.isLast || !isKeptAlive
	switch {
	case hostCount > 1 || hostCount == 0 && !e.isHTTP10:
		return &protocolError{400, "a request needs exactly one Host header"}
	case framingCount > 1:
		return &protocolError{400, "a request may have only one Content-Length or Transfer-Encoding header"}
	}
	return nil
}
