// Package vaulttest imitates the part of Vault's transit engine that package vault uses. test/clients runs the real one.
package vaulttest

import (
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"ringstore/internal/base/encryption"
	"ringstore/internal/cluster/config"
	"ringstore/internal/testing/testutil"
)

// Server has one key under every name.
type Server struct {
	Settings config.S3
	// Generation distinguishes the keys that have been created in turn. It is 0 while the key is deleted.
	Generation atomic.Int64
	// beforeReply, if set, runs after the evaluation of each request.
	beforeReply atomic.Pointer[func()]
}

// Start returns a Server of generation 1 that ends with the test.
func Start(t *testing.T) *Server {
	s := &Server{}
	s.Generation.Store(1)
	server := httptest.NewServer(s)
	t.Cleanup(server.Close)
	s.Settings = config.S3{VaultURL: server.URL, VaultTokenPath: filepath.Join(t.TempDir(), "token")}
	testutil.RequireNoError(t, os.WriteFile(s.Settings.VaultTokenPath, []byte("token"), 0o600))
	return s
}

func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	data, refusal := s.evaluateRequest(request)
	if beforeReply := s.beforeReply.Load(); beforeReply != nil {
		(*beforeReply)()
	}
	reply := map[string]any{"data": data}
	if refusal != "" {
		writer.WriteHeader(http.StatusBadRequest)
		reply = map[string]any{"errors": []string{refusal}}
	}
	_ = json.NewEncoder(writer).Encode(reply) // The client may have timed out.
}

func (s *Server) evaluateRequest(request *http.Request) (data map[string]string, refusal string) {
	generation := s.Generation.Load()
	if generation == 0 {
		return nil, "encryption key not found"
	}
	prefix := fmt.Sprintf("vault:%d:", generation)
	if path.Base(path.Dir(request.URL.Path)) != "decrypt" {
		var key encryption.Key
		rand.Read(key[:])
		plaintext := base64.StdEncoding.EncodeToString(key[:])
		return map[string]string{"plaintext": plaintext, "ciphertext": prefix + plaintext}, ""
	}
	var parameters struct{ Ciphertext string }
	if err := json.NewDecoder(request.Body).Decode(&parameters); err != nil {
		return nil, err.Error()
	}
	plaintext, found := strings.CutPrefix(parameters.Ciphertext, prefix)
	if !found {
		return nil, "cipher: message authentication failed"
	}
	return map[string]string{"plaintext": plaintext}, ""
}

// HoldReplies delays all replies until release, which the end of the test also calls. received gets an element for each request.
func (s *Server) HoldReplies(t *testing.T) (received <-chan struct{}, release func()) {
	requests, released := make(chan struct{}, 1<<16), make(chan struct{})
	s.beforeReply.Store(new(func() {
		requests <- struct{}{}
		<-released
	}))
	release = sync.OnceFunc(func() { close(released) })
	t.Cleanup(release)
	return requests, release
}
