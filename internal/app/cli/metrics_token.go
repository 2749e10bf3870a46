package cli

import (
	"crypto/subtle"
	"fmt"
	"net/http"
	"regexp"
	"strings"

	"ringstore/internal/transport/pki"
)

// bearerTokenPattern has the characters of RFC 6750.
var bearerTokenPattern = regexp.MustCompile(`^[A-Za-z0-9._~+/-]{16,}=*$`)

// requireBearerToken returns a handler that passes on only the requests with the token in the file at path.
func requireBearerToken(path string, next http.Handler) (http.Handler, error) {
	content, err := pki.ReadSecretFile(path)
	if err != nil {
		return nil, err
	}
	token := strings.TrimSpace(string(content))
	if !bearerTokenPattern.MatchString(token) {
		return nil, fmt.Errorf("path=%q does not hold one token of at least 16 hexadecimal or base64 characters", path)
	}
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte("Bearer "+token)) != 1 {
			response.Header().Set("WWW-Authenticate", "Bearer")
			http.Error(response, "the bearer token of metrics_token_file is required", http.StatusUnauthorized)
			return
		}
		next.ServeHTTP(response, request)
	}), nil
}
