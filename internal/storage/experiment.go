package storage

import "os"

var experiment = os.Getenv("X")
