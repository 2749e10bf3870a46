package rpc

import "os"

var experiment = os.Getenv("X")
