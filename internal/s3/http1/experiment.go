package http1

import "os"

var experiment = os.Getenv("X")
