package cluster_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/keyring"
	"ringstore/internal/service/admin"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
)

// keyHarness is a hot-only cluster whose objects have contents that a search of the disks would find.
type keyHarness struct {
	harness
	directory string
	client    *s3.Client
	contents  map[string]string
}

func startKeyHarness(t *testing.T, isUnencrypted bool) *keyHarness {
	h := &keyHarness{directory: t.TempDir(), contents: map[string]string{}}
	h.t, h.Cluster = t, devclustertest.Start(t, devcluster.Options{
		Directory: h.directory, NodeCount: 5, PartitionCount: 16, IsUnencrypted: isUnencrypted,
		EditConfig: func(name string, file config.File) {
			// As on real hosts, only the first controller starts with the key.
			if controller, isController := file.(*config.Controller); isController && name != "controller-0" {
				controller.MasterKeyPath = name + "-" + config.MasterKeyFileName
			}
		},
	})
	description := h.Describe()
	h.client = devclustertest.NewS3Client(description.Endpoints[0], description.AccessKey, description.SecretKey,
		func(options *s3.Options) { options.Retryer = aws.NopRetryer{} })
	return h
}

func (h *keyHarness) tryPut(name, contents string) (*s3.PutObjectOutput, error) {
	return h.client.PutObject(h.t.Context(),
		&s3.PutObjectInput{Bucket: new(devcluster.HotBucket), Key: &name, Body: strings.NewReader(contents)})
}

func (h *keyHarness) putObjects(expected types.ServerSideEncryption) {
	h.t.Helper()
	for range 8 {
		name := rand.Text()
		h.contents[name] = rand.Text()
		if output, err := h.tryPut(name, h.contents[name]); err != nil || output.ServerSideEncryption != expected {
			h.t.Fatalf("PUT: output=%+v error=%v, expected encryption=%q", output, err, expected)
		}
	}
}

// readObjects returns the first error, and fails the test for wrong contents.
func (h *keyHarness) readObjects() error {
	for name, expected := range h.contents {
		output, err := h.client.GetObject(h.t.Context(), &s3.GetObjectInput{Bucket: new(devcluster.HotBucket), Key: &name})
		if err != nil {
			return err
		}
		contents, err := io.ReadAll(output.Body)
		if err := errors.Join(err, output.Body.Close()); err != nil || string(contents) != expected {
			h.t.Fatalf("GET key=%s: contents=%q error=%v, expected %q", name, contents, err, expected)
		}
	}
	return nil
}

// findFiles returns the files below the cluster's subdirectory that hold one of texts.
func (h *keyHarness) findFiles(subdirectory string, texts ...string) (paths []string) {
	h.requireNoError(filepath.WalkDir(filepath.Join(h.directory, subdirectory), func(path string, _ fs.DirEntry, _ error) error {
		// A directory, or a file that has just been deleted, holds nothing.
		content, _ := os.ReadFile(path)
		if slices.ContainsFunc(texts, func(text string) bool { return bytes.Contains(content, []byte(text)) }) {
			paths = append(paths, path)
		}
		return nil
	}))
	return paths
}

func (h *keyHarness) waitForMasterKeyFiles() (paths []string) {
	h.waitUntil("every controller has stored the master key", func() bool {
		paths, _ = filepath.Glob(filepath.Join(h.directory, "config", "*"+config.MasterKeyFileName))
		return len(paths) == devcluster.ControllerCount
	})
	return paths
}

// keepOnlyDevices stops every process, and deletes their credentials, the master keys, the controllers' state and the
// nodes' catalogs. It then starts empty controllers.
func (h *keyHarness) keepOnlyDevices() {
	paths := h.waitForMasterKeyFiles()
	h.requireNoError(applyToAll(h.Processes(), (*devcluster.Process).Kill))
	h.requireNoError(applyToAll(h.Controllers(), (*devcluster.Process).EmptyDataDirectory))
	h.requireNoError(applyToAll(h.Nodes(), (*devcluster.Process).EraseHostMemory))
	for _, node := range h.Nodes() {
		paths = append(paths, filepath.Join(node.DataDirectory, "state"))
	}
	for _, process := range h.Processes() {
		paths = append(paths, h.getCredentialsPath(process))
	}
	for _, path := range paths {
		h.requireNoError(os.RemoveAll(path))
	}
	for index, controller := range h.Controllers() {
		h.startWithNewCredentials(controller, strconv.Itoa(index+1))
	}
}

func (h *keyHarness) getCredentialsPath(process *devcluster.Process) string {
	return filepath.Join(h.directory, "config", process.Name+".pem")
}

func (h *keyHarness) startWithNewCredentials(process *devcluster.Process, identity string) {
	outputDirectory := h.t.TempDir()
	h.runCommand(strings.Join([]string{"credentials", process.Role, identity, "-o", outputDirectory}, " "), 0, "Wrote")
	paths, err := filepath.Glob(filepath.Join(outputDirectory, "*", process.Role+".pem"))
	h.requireNoError(errors.Join(err, os.Rename(paths[0], h.getCredentialsPath(process)), process.Start()))
}

func (h *keyHarness) restoreAndStartNodes(backupPath string) {
	h.runCommand("controller restore --force --yes "+backupPath, 0, "Restored")
	for _, node := range h.Nodes() {
		h.startWithNewCredentials(node, node.Name)
	}
}

func TestRecoveryKeyAndOldestBackupReadEveryGeneration(t *testing.T) {
	t.Parallel()
	h := startKeyHarness(t, true)
	backupPath, recoveryPath := filepath.Join(h.directory, "backup"), filepath.Join(h.directory, "offline.key")
	h.putObjects("")
	h.runCommand("status --wait 90s", 0, "off; run `ringstore encryption enable")
	h.runCommand("controller backup "+backupPath, 0, "Wrote")
	if len(h.findFiles("data", h.Describe().SecretKey)) == 0 || len(h.findFiles("data", slices.Collect(maps.Values(h.contents))...)) == 0 {
		t.Fatal("the search finds no plaintext in a cluster without encryption")
	}
	h.runCommand("encryption enable "+recoveryPath, 0, "offline")
	h.runCommand("encryption enable "+recoveryPath+".other", 1, "already enabled")
	h.waitUntil("no file holds the secret key", func() bool { return len(h.findFiles("data", h.Describe().SecretKey)) == 0 })
	for range 2 {
		h.putObjects(types.ServerSideEncryptionAes256)
		h.runCommand("encryption rotate "+recoveryPath, 0, "New writes use")
	}
	h.putObjects(types.ServerSideEncryptionAes256)

	h.keepOnlyDevices()
	h.runCommand("encryption rotate "+recoveryPath, 0, "New writes use")
	h.restoreAndStartNodes(backupPath)
	h.requireNoError(h.WaitUntilReady(t.Context()))
	h.putObjects(types.ServerSideEncryptionAes256)
	if paths := h.findFiles("data", h.Describe().SecretKey); len(paths) > 0 {
		t.Errorf("the restore has written the secret key to paths=%q", paths)
	}
	h.requireNoError(applyToAll(slices.Concat(h.Nodes()[3:], h.Controllers()), (*devcluster.Process).Kill))
	h.requireNoError(h.readObjects())
}

func TestMissingMasterKeyRefusesRequestsUntilItIsRecovered(t *testing.T) {
	t.Parallel()
	h := startKeyHarness(t, false)
	backupPath, recoveryPath := filepath.Join(h.directory, "backup"), filepath.Join(h.directory, "config", admin.RecoveryKeyFileName)
	accessKey := controlapi.GenerateAccessKey(1)
	_, err := h.Admin.Administer(controlapi.AdminChange{CreateAccessKey: &accessKey})
	h.requireNoError(err)
	h.putObjects(types.ServerSideEncryptionAes256)
	h.runCommand("controller backup "+backupPath, 0, "Wrote")
	secrets := append(slices.Collect(maps.Values(h.contents)), h.Describe().SecretKey, accessKey.Secret, "MASTER KEY")
	for _, subdirectory := range []string{"data", "logs", "backup"} {
		if paths := h.findFiles(subdirectory, secrets...); len(paths) > 0 {
			t.Errorf("paths=%q hold plaintext", paths)
		}
	}
	secondPath := filepath.Join(h.directory, "second.key")
	h.runCommand("encryption rotate --new-recovery-key "+secondPath, 0, "New writes use")
	h.runCommand("encryption rotate "+recoveryPath, 1, "fingerprint")
	h.runCommand("encryption rotate "+backupPath, 1, "expected a PEM block")
	h.putObjects(types.ServerSideEncryptionAes256)

	h.keepOnlyDevices()
	h.restoreAndStartNodes(backupPath)
	h.waitUntil("a GET names the missing key", func() bool { return isKeyError(h.readObjects()) })
	if _, err := h.tryPut("refused", "contents"); !isKeyError(err) {
		t.Errorf("PUT: error=%v, expected 503 with the missing key", err)
	}
	h.runCommand("status --check", 1, "the controllers lack master key")
	h.runCommand("tenant create other", 1, "master_key_id=")

	// The disks name the second recovery key, although the backup precedes it.
	h.runCommand("encryption rotate "+recoveryPath, 1, "fingerprint")
	h.runCommand("encryption rotate --new-recovery-key "+recoveryPath, 0, "New writes use")
	h.requireNoError(h.WaitUntilReady(t.Context()))
	if err := h.readObjects(); !isKeyError(err) {
		t.Errorf("GET without the second recovery key: error=%v, expected 503 with the missing key", err)
	}
	h.waitUntil("status names the second key", func() bool { return len(testutil.MustSucceed(h.Admin.GetStatus()).MissingFormerKeyIDs) == 1 })
	missingID := testutil.MustSucceed(h.Admin.GetStatus()).MissingFormerKeyIDs[0]
	h.runCommand("status --check", 1, "objects may use")
	h.runCommand("encryption rotate --lost-key 00000000-1 "+recoveryPath, 1, "is not among the missing keys")
	h.runCommand("encryption rotate --lost-key "+missingID+" "+recoveryPath, 0, "New writes use")
	if hasFinding(testutil.MustSucceed(h.Admin.GetReport(t.Context())), "master_key_missing") {
		t.Errorf("status reports master_key_id=%s, which is declared lost", missingID)
	}
	h.runCommand("encryption rotate --new-recovery-key "+secondPath, 0, "New writes use")
	h.requireNoError(h.readObjects())
	h.runCommand("verify --json", 0, `"degraded_objects": 0`)
}

func isKeyError(err error) bool {
	return err != nil && strings.Contains(err.Error(), "StatusCode: 503") && strings.Contains(err.Error(), "master_key_id=")
}

func TestDisksNameMasterKeyThatRestoreHasLost(t *testing.T) {
	t.Parallel()
	h := startKeyHarness(t, true)
	backupPath, recoveryPath := filepath.Join(h.directory, "backup"), filepath.Join(h.directory, "offline.key")
	h.runCommand("status --wait 90s", 0, "off; run `ringstore encryption enable")
	h.runCommand("controller backup "+backupPath, 0, "Wrote")
	// This is `encryption enable` with clocks that are one day ahead.
	clusterID := testutil.MustSucceed(h.Admin.FetchMap(t.Context())).ClusterID
	key := testutil.MustSucceed(keyring.CreateRecoveryKey(recoveryPath, clusterID)).DeriveMasterKey(uint32(time.Now().Add(24 * time.Hour).Unix()))
	testutil.MustSucceed(h.Admin.InstallMasterKey(key.Encode(clusterID)))
	h.putObjects(types.ServerSideEncryptionAes256)

	h.keepOnlyDevices()
	h.restoreAndStartNodes(backupPath)
	h.waitUntil("a PUT names the missing key", func() bool {
		output, err := h.tryPut("refused", "contents")
		if err == nil {
			t.Fatalf("PUT succeeded with encryption=%q, expected 503 with the missing key", output.ServerSideEncryption)
		}
		return isKeyError(err)
	})
	h.runCommand("status --check", 1, "the controllers lack master key "+key.ID().String())
	h.runCommand("encryption rotate "+recoveryPath, 0, "New writes use")
	h.requireNoError(h.WaitUntilReady(t.Context()))
	h.putObjects(types.ServerSideEncryptionAes256)
	h.requireNoError(h.readObjects())
}

func TestGatewayThatMissedEnablingCommitsNoPlaintext(t *testing.T) {
	t.Parallel()
	h := startKeyHarness(t, true)
	h.runCommand("status --wait 90s", 0, "off; run `ringstore encryption enable")
	h.putObjects("")
	h.requireNoError(h.Nodes()[0].Pause())
	h.runCommand("encryption enable "+filepath.Join(h.directory, "offline.key"), 0, "New writes use")
	var requests sync.WaitGroup
	for range 16 {
		requests.Go(func() {
			output, err := h.tryPut(rand.Text(), "contents")
			if err == nil && output.ServerSideEncryption == "" || err != nil && !strings.Contains(err.Error(), "StatusCode: 503") {
				t.Errorf("PUT: output=%+v error=%v, expected encryption or 503", output, err)
			}
		})
	}
	// The requests reach the sockets of the paused gateway.
	time.Sleep(300 * time.Millisecond)
	err := h.Nodes()[0].Resume()
	requests.Wait()
	h.requireNoError(err)
	h.waitUntil("the gateway encrypts", func() bool {
		output, err := h.tryPut(rand.Text(), "contents")
		return err == nil && output.ServerSideEncryption == types.ServerSideEncryptionAes256
	})
}

func TestRotationWaitsUntilMostControllersStoreTheKey(t *testing.T) {
	t.Parallel()
	h := startKeyHarness(t, false)
	getKeyID := func() string {
		status, err := h.Admin.GetStatus()
		h.requireNoError(err)
		return status.MasterKeyID
	}
	status, err := h.Admin.GetStatus()
	h.requireNoError(err)
	// The file of the first controller sorts last.
	paths := h.waitForMasterKeyFiles()
	followerPaths := slices.Delete([]string{paths[2], paths[0], paths[1]}, int(status.LeaderID-1), int(status.LeaderID))
	for _, path := range followerPaths {
		h.requireNoError(os.WriteFile(path, []byte("corrupt"), 0o600))
	}
	h.runCommand("encryption rotate "+filepath.Join(h.directory, "config", admin.RecoveryKeyFileName), 1, "most controllers have not stored")
	h.runCommand("status --check", 1, "cannot store the master key")
	if id := getKeyID(); id != status.MasterKeyID {
		t.Errorf("master_key_id=%s, expected %s", id, status.MasterKeyID)
	}
	h.putObjects(types.ServerSideEncryptionAes256)
	h.requireNoError(os.Remove(followerPaths[0]))
	h.waitUntil("the rotation takes effect", func() bool { return getKeyID() != status.MasterKeyID })
	h.requireNoError(h.readObjects())
}
