package http1

import (
	"context"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/valyala/fasthttp"

	"ringstore/internal/sigv4"
)

// These adapters exist only to be measured. They buffer each response, and lack TLS and shutdown.

func (s *Server) serveFastHTTP(listener net.Listener) error {
	server := &fasthttp.Server{
		ReadTimeout: s.StallTimeout, WriteTimeout: s.StallTimeout, IdleTimeout: idleTimeout, ReadBufferSize: MaxHeadSize, WriteBufferSize: 8 << 10,
		StreamRequestBody: true, DisableHeaderNamesNormalizing: true, DisablePreParseMultipartForm: true, NoDefaultServerHeader: true, NoDefaultContentType: true,
	}
	server.Handler = func(c *fasthttp.RequestCtx) {
		e := &Exchange{Method: string(c.Method()), ContentLength: int64(max(c.Request.Header.ContentLength(), 0)), Headers: make(sigv4.Fields, 0, 8)}
		e.RawPath, e.RawQuery, _ = strings.Cut(string(c.RequestURI()), "?")
		for name, value := range c.Request.Header.All() {
			e.Headers = append(e.Headers, sigv4.Field{Name: strings.ToLower(string(name)), Value: string(value)})
		}
		e.foreignBody, e.foreignWriter = c.RequestBodyStream(), c
		e.foreignStart = func(status int, headers sigv4.Fields) {
			c.SetStatusCode(status)
			for _, field := range headers {
				c.Response.Header.Set(field.Name, field.Value)
			}
		}
		s.Handle(e)
	}
	return server.Serve(listener)
}

type joiningListener struct{ net.Listener }

func (l joiningListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	return &joiningConnection{Conn: c}, err
}

type joiningConnection struct {
	net.Conn
	isJoining bool
	joined    []byte
}

func (c *joiningConnection) Write(data []byte) (int, error) {
	if c.isJoining {
		c.joined = append(c.joined, data...)
		return len(data), nil
	}
	_ = c.SetWriteDeadline(time.Now().Add(30 * time.Second))
	return c.Conn.Write(data)
}

func (s *Server) serveNetHTTP(listener net.Listener) error {
	server := &http.Server{ReadHeaderTimeout: s.StallTimeout, IdleTimeout: idleTimeout}
	server.ConnContext = func(ctx context.Context, c net.Conn) context.Context { return context.WithValue(ctx, s, c) }
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		e := &Exchange{Method: r.Method, ContentLength: r.ContentLength, Headers: append(make(sigv4.Fields, 0, 8), sigv4.Field{Name: "host", Value: r.Host})}
		e.RawPath, e.RawQuery, _ = strings.Cut(r.RequestURI, "?")
		for name, values := range r.Header {
			e.Headers = append(e.Headers, sigv4.Field{Name: strings.ToLower(name), Value: values[0]})
		}
		c := r.Context().Value(s).(*joiningConnection)
		e.foreignBody, e.foreignWriter = r.Body, w
		e.foreignStart = func(status int, headers sigv4.Fields) {
			for _, field := range headers {
				w.Header()[field.Name] = []string{field.Value}
			}
			w.WriteHeader(status)
			c.isJoining, c.joined = true, c.joined[:0]
		}
		s.Handle(e)
		w.(http.Flusher).Flush()
		c.isJoining = false
		_, _ = c.Write(c.joined)
	})
	return server.Serve(joiningListener{listener})
}
