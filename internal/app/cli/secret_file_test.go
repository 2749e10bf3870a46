package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ringstore/internal/testing/testutil"
)

func TestSecretFileHoldsOnlyTheSecret(t *testing.T) {
	const secret = "0123456789/abcdef+0123456789abcdef"
	path := filepath.Join(t.TempDir(), "secret")
	readSecret := func(content string) (string, error) {
		testutil.RequireNoError(t, os.WriteFile(path, []byte(content+"\r\n"), 0o600))
		return readExistingSecret("MIGRATED", path)
	}
	for content, expected := range map[string]string{
		`"@"`: "quote", `'@'`: "quote", `"@",`: "quote", "\u201c@\u201d": "quote", "`@`": "quote",
		"AWS_SECRET_ACCESS_KEY=@": "a name", `export AWS_SECRET_ACCESS_KEY="@"`: "a name", "aws_secret_access_key = @": "a name",
		"Secret access key: @": "a name", `{"SecretAccessKey": "@"}`: "a name", "$env:MINIO_ROOT_PASSWORD='@'": "a name",
		"MIGRATED:@": "access key", "MIGRATED,@": "access key", "@ # vendor": "comment", "@\n@": "several lines", "": "empty",
		"@\u00a0@": "U+00A0", "@\u200b": "U+200B", "0\x001\x00": "UTF-16", "@\xE9": "UTF-8",
	} {
		_, err := readSecret(strings.ReplaceAll(content, "@", secret))
		if err == nil || !strings.Contains(strings.ReplaceAll(err.Error(), path, ""), expected) || strings.Contains(err.Error(), secret) {
			t.Errorf("content=%q: error=%v, expected %q and no secret", content, err, expected)
		}
	}
	for _, content := range []string{secret, "bXlzZWNyZXRrZXkKey==", "a=b:c#d'e 0123456789", "monkey:0123456789", "MIGRATED0123456789"} {
		if actual, err := readSecret(content); actual != content || err != nil {
			t.Errorf("content=%q: secret=%q error=%v", content, actual, err)
		}
	}
}
