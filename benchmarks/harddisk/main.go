// Command harddisk mounts a FUSE filesystem whose image files have the timing of hard disks. See docs/benchmarks.md.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

func main() {
	parameters := &model{}
	parameters.isDelayEnabled.Store(true)
	flag.DurationVar(&parameters.seekTime, "seek-time", 7*time.Millisecond, "seek and rotational latency of a non-sequential access")
	flag.Float64Var(&parameters.bytesPerSecond, "bytes-per-second", 200e6, "media transfer rate")
	diskCount := flag.Int("disks", 1, "number of image files")
	diskBytes := flag.Int64("disk-bytes", 20e12, "size of each image file")
	backingDirectory := flag.String("backing-directory", "/dev/shm", "directory on tmpfs for the sparse, unlinked backing files")
	flag.Parse()
	if flag.NArg() != 1 || *diskCount < 1 || parameters.bytesPerSecond <= 0 || parameters.seekTime < 0 {
		log.Fatal("usage: harddisk [flags] MOUNT_POINT, with -disks > 0, -bytes-per-second > 0 and -seek-time >= 0")
	}

	allCounters := &countersFile{}
	files := map[string]fs.InodeEmbedder{"counters": allCounters, "delay": &delayFile{model: parameters}}
	for index := range *diskCount {
		backingFile, err := createBackingFile(*backingDirectory, *diskBytes)
		if err != nil {
			log.Fatalf("create a backing file of disk-bytes=%d: %v", *diskBytes, err)
		}
		image := &imageFile{directFile: directFile{size: *diskBytes}, backingFile: backingFile, disk: newDisk(parameters)}
		files[fmt.Sprintf("disk%d", index)] = image
		allCounters.disks = append(allCounters.disks, image.disk)
	}
	server, err := mountFiles(flag.Arg(0), files)
	if err != nil {
		log.Fatalf("mount %s: %v", flag.Arg(0), err)
	}
	server.Wait()
}

// createBackingFile unlinks the file, so that its space is freed when the process exits.
func createBackingFile(directory string, size int64) (*os.File, error) {
	file, err := os.CreateTemp(directory, "harddisk")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, err
	}
	return file, file.Truncate(size)
}

func mountFiles(mountPoint string, files map[string]fs.InodeEmbedder) (*fuse.Server, error) {
	root := &fs.Inode{}
	return fs.Mount(mountPoint, root, &fs.Options{
		// CAP_ASYNC_DIO lets a loop device queue several requests.
		MountOptions: fuse.MountOptions{
			Name: "harddisk", DirectMount: true, MaxBackground: 4096, MaxWrite: 1 << 20,
			ExtraCapabilities: fuse.CAP_ASYNC_DIO, DisableXAttrs: true,
		},
		OnAdd: func(ctx context.Context) {
			for name, file := range files {
				root.AddChild(name, root.NewPersistentInode(ctx, file, fs.StableAttr{}), false)
			}
		},
	})
}
