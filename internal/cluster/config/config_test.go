package config

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/pflag"

	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/pki"
	"ringstore/internal/transport/rpc"
)

const nodeDocument = `credentials = "node.pem"
controllers = ["a:1", "b:1", "c:1"]
rpc_address = ":7001"
s3_address = ":9000"
state_directory = "/state"
max_threads = 2

[[device]]
name = "disk0"
directory = "disk0"

[[device]] # second
name = "disk1"
directory = "/disk1"
index_directory = "/flash"
`

func writeDocument(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "node.toml")
	testutil.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func checkErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error=%v, expected it to contain %q", err, expected)
	}
}

func addBOMAndCRLF(document string) string {
	return "\uFEFF" + strings.ReplaceAll(document, "\n", "\r\n")
}

// encodeUTF16 takes an ASCII document.
func encodeUTF16(document string) string {
	return "\xFF\xFE" + strings.Join(strings.Split(document, ""), "\x00") + "\x00"
}

func TestTildeIsLiteralOnlyAfterDot(t *testing.T) {
	t.Chdir(filepath.Dir(writeDocument(t, strings.Replace(nodeDocument, "/state", "./~/state", 1))))
	var node Node
	if err := Load("node.toml", &node, nil); err != nil || node.StateDirectory != "~/state" {
		t.Errorf("state_directory=%q error=%v, expected the subdirectory ~", node.StateDirectory, err)
	}
	t.Setenv("RINGSTORE_STATE_DIRECTORY", "~/state")
	checkErrorText(t, Load("node.toml", new(Node), nil), `RINGSTORE_STATE_DIRECTORY: state_directory: "~/state" starts with ~`)
	checkErrorText(t, CompleteTemplate(new(Node), nil), `RINGSTORE_STATE_DIRECTORY: state_directory: "~/state" starts with ~`)
}

func TestLoadResolvesPathsAndSaveRoundTrips(t *testing.T) {
	for _, document := range []string{nodeDocument, addBOMAndCRLF(nodeDocument), encodeUTF16(nodeDocument)} {
		path := writeDocument(t, document)
		var node, reloaded Node
		testutil.RequireNoError(t, Load(path, &node, nil))
		expectedDevices := []Device{
			{Name: "disk0", Directory: filepath.Join(filepath.Dir(path), "disk0")}, {Name: "disk1", Directory: "/disk1", IndexDirectory: "/flash"},
		}
		if !node.HasGateway || node.CredentialsPath != filepath.Join(filepath.Dir(path), "node.pem") ||
			!slices.Equal(node.Devices, expectedDevices) {
			t.Fatalf("loaded %+v from %q", node, document)
		}
		node.HasGateway = false
		testutil.RequireNoError(t, Save(path, &node))
		testutil.RequireNoError(t, Load(path, &reloaded, nil))
		if !reflect.DeepEqual(reloaded, node) {
			t.Fatalf("reloaded %+v, expected %+v", reloaded, node)
		}
	}
}

func TestErrorsNameKeyAndLine(t *testing.T) {
	testCases := []struct{ old, replacement, expected string }{
		{"max_threads", "max_thread", `node.toml:6: unknown key "max_thread"`},
		{"index_directory", "index", `node.toml:15: unknown key "device.index"`},
		{"= 2", `= "two"`, "node.toml:6: max_threads"},
		{"= 2", "= -2", "node.toml:6: max_threads: -2"},
		{"= 2", "= 2\nmax_threads = 3", "node.toml:7: max_threads"},
		{`":7001"`, `":7001`, "node.toml:3"},
		{`":7001"`, `"7001"`, `node.toml:3: rpc_address: "7001"`},
		{`":9000"`, `":90000"`, "node.toml:4: s3_address"},
		{`"c:1"`, `"b:1"`, `node.toml:2: controllers: "b:1" is repeated`},
		{"c:1", "a:1", `node.toml:2: controllers: "a:1" is repeated`},
		{"c:1", "0.0.0.0:1", `node.toml:2: controllers: "0.0.0.0:1"`},
		{`name = "disk1"`, `name = "disk0"`, `node.toml:13: device[1].name: "disk0" is repeated`},
		{`"a:1"`, `" a:1"`, `node.toml:2: controllers: " a:1"`},
		{`"a:1"`, "\"a\u00a0:1\"", `node.toml:2: controllers: "a\u00a0:1"`},
		{`"a:1"`, `"d,a:1"`, `node.toml:2: controllers: "d,a:1"`},
		{`":7001"`, `" :7001"`, `node.toml:3: rpc_address: " :7001"`},
		{`":7001"`, "\u201c:7001\u201d", "the typographic quote U+201C"},
		{"= 2", "=\u00a02", "the non-ASCII space U+00A0"},
		{"credentials", "c\x00r\x00", "UTF-16"},
		{`"/state"`, `"~/state"`, `node.toml:5: state_directory: "~/state" starts with ~`},
		{`"/state"`, `" /state"`, `node.toml:5: state_directory: " /state" starts or ends with a space`},
		{`"/flash"`, `"$HOME/flash"`, `node.toml:15: device[1].index_directory: "$HOME/flash" starts with $`},
		{`name = "disk1"`, "", "node.toml:12: device[1].name: a value is required"},
		{`"/disk1"`, `"/state/"`, `node.toml:14: device[1].directory: "/state" is also the value of state_directory`},
		{`credentials = "node.pem"`, "", "node.toml: credentials: a value is required"},
		{"max_threads = 2", `tls_key = "key.pem"`, "node.toml:6: tls_key: tls_certificate is required"},
		{"max_threads = 2", `domains = ["s3.test:9000"]`, "node.toml:6: domains"},
		{"max_threads = 2", `trusted_proxies = ["192.0.2.7"]`, `node.toml:6: trusted_proxies: "192.0.2.7" is not a CIDR range`},
		{"max_threads = 2", "max_buffered_bytes = -1", "node.toml:6: max_buffered_bytes: -1"},
		{"max_threads = 2", "max_buffered_bytes = 9223372036854775807", "node.toml:6: max_buffered_bytes"},
		{"max_threads = 2", "read_cache_bytes = 9223372036854775807", "node.toml:6: read_cache_bytes"},
		{"max_threads = 2", `log_level = "verbose"`, `node.toml:6: log_level: "verbose" is not one of`},
	}
	for _, testCase := range testCases {
		document := strings.Replace(nodeDocument, testCase.old, testCase.replacement, 1)
		checkErrorText(t, Load(writeDocument(t, document), new(Node), nil), testCase.expected)
		checkErrorText(t, Load(writeDocument(t, addBOMAndCRLF(document)), new(Node), nil), testCase.expected)
	}
}

func loadWithArguments(t *testing.T, path string, file File, arguments ...string) error {
	flags := pflag.NewFlagSet("test", pflag.ContinueOnError)
	AddFlags(flags, file)
	testutil.RequireNoError(t, flags.Parse(arguments))
	return Load(path, file, flags)
}

func TestFlagOverridesEnvironmentOverridesFile(t *testing.T) {
	path := writeDocument(t, nodeDocument)
	t.Setenv("RINGSTORE_MAX_THREADS", "3")
	t.Setenv("RINGSTORE_RPC_ADDRESS", ":7002")
	var node Node
	testutil.RequireNoError(t, loadWithArguments(t, path, &node, "--rpc-address=:7003", "--gateway=false", "--controllers=x:1, y:1,z:1"))
	if node.MaxThreads != 3 || node.RPCAddress != ":7003" || node.HasGateway ||
		!slices.Equal(node.Controllers, []string{"x:1", "y:1", "z:1"}) {
		t.Fatalf("loaded %+v", node)
	}
	checkErrorText(t, loadWithArguments(t, path, new(Node), "--rpc-address=x"), `--rpc-address: rpc_address: "x"`)
	t.Setenv("RINGSTORE_MAX_THREADS", "many")
	checkErrorText(t, Load(path, new(Node), nil), `RINGSTORE_MAX_THREADS: max_threads: "many"`)
}

func TestDaemonRoles(t *testing.T) {
	var all, subset Daemon
	testutil.RequireNoError(t, loadWithArguments(t, "", &all, "--credentials=d.pem", "--controllers=a:1"))
	path := writeDocument(t, "credentials = 'd.pem'\ncontrollers = ['a:1']\nroles = ['auditor']")
	testutil.RequireNoError(t, Load(path, &subset, nil))
	if !slices.Equal(all.Roles, ListDaemonRoles()) || !slices.Equal(subset.Roles, []string{RoleAuditor}) {
		t.Fatalf("default roles=%q, configured roles=%q", all.Roles, subset.Roles)
	}
	checkErrorText(t, loadWithArguments(t, path, new(Daemon), "--roles=reaper"), `"reaper" is not one of`)
}

func TestCredentialsOfAnotherRoleAreRefused(t *testing.T) {
	authority, err := pki.NewAuthority("test")
	testutil.RequireNoError(t, err)
	credentials, err := authority.Issue(rpc.Peer{Role: rpc.RoleDaemon, ID: 1})
	testutil.RequireNoError(t, err)
	cluster := Cluster{CredentialsPath: filepath.Join(t.TempDir(), "daemon.pem")}
	testutil.RequireNoError(t, credentials.Save(cluster.CredentialsPath))
	_, err = cluster.LoadCredentials(rpc.RoleAdmin)
	checkErrorText(t, err, "issued to daemon(node_id=1), expected role=admin")
}

func TestControllerRefusesAuthorityOfAnotherStage(t *testing.T) {
	directory := t.TempDir()
	controller := Controller{AuthorityPath: filepath.Join(directory, "authority.pem")}
	controller.CredentialsPath = filepath.Join(directory, "controller.pem")
	previous, next := testutil.MustSucceed(pki.NewAuthority("test")), testutil.MustSucceed(pki.NewAuthority("test"))
	credentials := testutil.MustSucceed(previous.Issue(rpc.Peer{Role: rpc.RoleController, ID: 1}))
	for index, stage := range testutil.MustSucceed(credentials.PlanReplacement(next)) {
		issuer, other := next, previous
		if index == 0 {
			issuer, other = previous, next
		}
		testutil.RequireNoError(t, errors.Join(stage.Save(controller.CredentialsPath), issuer.Save(controller.AuthorityPath)))
		_, _, err := controller.LoadIdentity()
		testutil.RequireNoError(t, errors.Join(err, os.Remove(controller.AuthorityPath), other.Save(controller.AuthorityPath)))
		_, _, err = controller.LoadIdentity()
		checkErrorText(t, err, "did not issue")
		testutil.RequireNoError(t, os.Remove(controller.AuthorityPath))
	}
}
