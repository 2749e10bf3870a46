//go:build clients

package clients_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"ringstore/internal/testing/testutil"
)

var clientTests = map[string]func(*fixture){
	"aws": testAWSCLI, "boto3": testBoto3, "rclone": testRclone, "s3cmd": testS3cmd, "s5cmd": testS5cmd,
	"mc": testMC, "restic": testRestic, "pyarrow": testPyarrow, "ffmpeg": testFFmpeg,
}

func (f *fixture) bindAWSCLI() func(...string) string {
	return f.bindProgram("aws", "--endpoint-url", f.endpoint(), "--ca-bundle", f.certificatePath, "s3")
}

func (f *fixture) removeInputFile() {
	testutil.RequireNoError(f.T, os.Remove(filepath.Join(f.directory, inputDirectory, "one")))
}

func testAWSCLI(f *fixture) {
	runAWS := f.bindAWSCLI()
	runAWS("sync", inputDirectory, f.formatURL("original"))
	f.checkEmpty("the second sync", runAWS("sync", inputDirectory, f.formatURL("original")))
	f.removeInputFile()
	runAWS("sync", "--delete", inputDirectory, f.formatURL("original"))
	runAWS("sync", f.formatURL("original"), f.formatURL("copy"))
	runAWS("sync", f.formatURL("copy"), outputDirectory)
	f.checkDownload(outputDirectory)
	if f.scheme == "https" {
		f.checkCustomerKeys(runAWS)
	}
	runAWS("rm", "--recursive", f.formatURL(""))
	f.checkEmpty("the second removal", runAWS("rm", "--recursive", f.formatURL("")))
}

// checkCustomerKeys uploads with one key of SSE-C, copies to another, and downloads.
func (f *fixture) checkCustomerKeys(runAWS func(...string) string) {
	firstKey, secondKey := strings.Repeat("a", 32), strings.Repeat("b", 32)
	runAWS("sync", inputDirectory, f.formatURL("first"), "--sse-c=AES256", "--sse-c-key", firstKey)
	runAWS("cp", "--recursive", f.formatURL("first"), f.formatURL("second"), "--sse-c=AES256", "--sse-c-key", secondKey,
		"--sse-c-copy-source=AES256", "--sse-c-copy-source-key", firstKey)
	runAWS("sync", f.formatURL("second"), "decrypted", "--sse-c=AES256", "--sse-c-key", secondKey)
	f.checkDownload("decrypted")
}

func (f *fixture) runScript(name string) {
	path, err := filepath.Abs(name)
	testutil.RequireNoError(f.T, err)
	f.runProgram("python3", path, f.endpoint(), f.certificatePath, f.path, inputDirectory, outputDirectory)
	f.checkDownload(outputDirectory)
}

func testBoto3(f *fixture) { f.runScript("check_boto3.py") }

func testPyarrow(f *fixture) { f.runScript("check_pyarrow.py") }

func testRclone(f *fixture) {
	writeFile(f.T, filepath.Join(f.directory, ".rclone.conf"), fmt.Appendf(nil,
		"[store]\ntype = s3\nprovider = Other\nendpoint = %s\naccess_key_id = %s\nsecret_access_key = %s\n", f.endpoint(),
		f.cluster.AccessKey, f.cluster.SecretKey))
	runRclone, remote := f.bindProgram("rclone"), "store:"+f.path
	runRclone("sync", inputDirectory, remote+"/original")
	// rclone stores a new modification time by copying the object onto itself.
	testutil.RequireNoError(f.T, os.Chtimes(filepath.Join(f.directory, inputDirectory, largeFileName), time.Time{}, time.Unix(1e9, 0)))
	f.removeInputFile()
	runRclone("sync", inputDirectory, remote+"/original")
	runRclone("check", inputDirectory, remote+"/original")
	runRclone("sync", remote+"/original", remote+"/copy")
	runRclone("sync", remote+"/copy", outputDirectory)
	f.checkDownload(outputDirectory)
	runRclone("purge", remote)
	f.checkEmpty("the listing after the purge", runRclone("ls", remote))
}

func testS3cmd(f *fixture) {
	writeFile(f.T, filepath.Join(f.directory, ".s3cfg"), fmt.Appendf(nil,
		"[default]\nhost_base = %s\nhost_bucket = %[1]s\nuse_https = %t\naccess_key = %s\nsecret_key = %s\nca_certs_file = %s\n",
		f.address, f.scheme == "https", f.cluster.AccessKey, f.cluster.SecretKey, f.certificatePath))
	runS3cmd := f.bindProgram("s3cmd")
	runS3cmd("sync", inputDirectory, f.formatURL("original/"))
	f.checkEmpty("the second sync", runS3cmd("sync", inputDirectory, f.formatURL("original/")))
	runS3cmd("info", f.formatURL("original/"+largeFileName))
	runS3cmd("cp", "--recursive", f.formatURL("original/"), f.formatURL("copy/"))
	runS3cmd("sync", f.formatURL("copy/"), outputDirectory)
	f.checkDownload(outputDirectory)
	runS3cmd("del", "--recursive", f.formatURL(""))
	f.checkEmpty("the listing after the removal", runS3cmd("ls", f.formatURL("")))
}

func testS5cmd(f *fixture) {
	runS5cmd := f.bindProgram("s5cmd", "--endpoint-url", f.endpoint())
	runS5cmd("sync", inputDirectory, f.formatURL("original/"))
	f.checkEmpty("the second sync", runS5cmd("sync", inputDirectory, f.formatURL("original/")))
	runS5cmd("cp", f.formatURL("original/*"), f.formatURL("copy/"))
	runS5cmd("cp", f.formatURL("copy/*"), outputDirectory)
	f.checkDownload(outputDirectory)
	runS5cmd("rm", f.formatURL("*"))
}

func testMC(f *fixture) {
	f.environment = []string{fmt.Sprintf("MC_HOST_store=%s://%s:%s@%s", f.scheme, f.cluster.AccessKey, f.cluster.SecretKey, f.address)}
	runMC, remote := f.bindProgram("mc", "--quiet"), "store/"+f.path
	runMC("mirror", inputDirectory, remote+"/original")
	f.checkEmpty("the comparison", runMC("diff", inputDirectory, remote+"/original"))
	// With --checksum, mc ends its trailer line with "\n\r\n".
	runMC("cp", "--checksum", "CRC32C", inputDirectory+"one", remote+"/original/one")
	runMC("stat", remote+"/original/"+largeFileName)
	runMC("cp", "--recursive", remote+"/original/", remote+"/copy/")
	runMC("mirror", remote+"/copy", outputDirectory)
	f.checkDownload(outputDirectory)
	runMC("rm", "--recursive", "--force", remote+"/")
	f.checkEmpty("the listing after the removal", runMC("ls", remote+"/"))
}

func testRestic(f *fixture) {
	f.environment = []string{"RESTIC_PASSWORD=test"}
	runRestic := f.bindProgram("restic", "--repo", "s3:"+f.endpoint()+"/"+f.path)
	runRestic("init")
	runRestic("backup", inputDirectory)
	f.removeInputFile()
	runRestic("backup", inputDirectory)
	runRestic("forget", "--keep-last", "1", "--prune")
	runRestic("check", "--read-data")
	runRestic("restore", "latest", "--target", outputDirectory)
	f.checkDownload(outputDirectory + inputDirectory)
}

var seekPattern = regexp.MustCompile(`Range: bytes=[1-9][0-9]*-`)

// testFFmpeg decodes one frame of an MP4 file whose index is at its end.
func testFFmpeg(f *fixture) {
	const name = "master.mp4"
	f.runProgram("ffmpeg", "-f", "lavfi", "-i", "testsrc2=size=640x360:duration=20", "-c:v", "mpeg4", "-q:v", "1", "-g", "1", name)
	runAWS := f.bindAWSCLI()
	runAWS("cp", name, f.formatURL(name))
	hashFrame := func(input ...string) (digest, log string) {
		return f.runProgram("ffmpeg",
			append(append([]string{"-loglevel", "debug", "-ss", "12"}, input...), "-frames:v", "1", "-f", "framemd5", "-")...)
	}
	input := []string{"-i", strings.TrimSpace(runAWS("presign", f.formatURL(name)))}
	if f.scheme == "https" {
		input = append([]string{"-ca_file", f.certificatePath}, input...)
	}
	expected, _ := hashFrame("-i", name)
	actual, log := hashFrame(input...)
	if actual != expected || !strings.Contains(actual, "\n0,") {
		f.Errorf("frame digest=%q, expected one frame and %q", actual, expected)
	}
	if seeks := seekPattern.FindAllString(log, -1); len(seeks) < 2 {
		f.Errorf("ranges=%q, expected one for the index and one for the frame", seeks)
	}
}
